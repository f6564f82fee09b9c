# A drop that was queued before its pick was granted waited for ever

**Found by** a model that tested the core from outside, on real processes.

**How it showed.** She picked a role with no steward online, and dropped it offline. A steward granted the pick. Back online she kept the role, and the drop stayed queued.

**Cause.** Stewards take a drop that is dated before the admission for a replay. The client repeated it with the same date.

**Fix.** A drop that takes back this device's own pick takes the date of the first admission after it. Any other drop that an admission has overtaken lapses, with a warning. Stewards are unchanged.

**Test.** `hostile::wishes::queued_drop_is_never_answered` and `an_offline_pick_or_drop_gives_way_to_a_later_decision`.

**Cost.** A flag in the record.

## Still open

The model that made this fix reported two limits of it.

- `offline-drop-beats-a-later-gift`. The log does not say which request an admission answers. If the first one after the drop was from staff, or for a later pick on another device, the drop still wins.
  This fix brought that. A model that tested it showed it on real processes, even for a pick that had never been sent.
- `drop-crosses-a-granted-pick`. A drop of a role that she does not hold ends once it is saved. If a steward signs the pick just then, nothing is left to ask again, and she keeps the role until she drops it once more.
