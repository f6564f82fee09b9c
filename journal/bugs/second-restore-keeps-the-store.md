# A restored store kept a name, and had no date

**Found by.** A model that tested one relay and its operator's tools from outside. Another found `failed-mirror-serves` in the documents.

**How it showed.** One backup, restored twice, had the same name both times. No store from a backup, an import or a mirror had a date, so a new device took its word that no ban had come, even if the mirror had failed.

**Cause.** The store was named when it was made, and left undated on purpose.

**Fix.** It is named and dated when it first serves, and says `restored`: [the design](../a-store-proves-itself.md). So is a copied folder. A relay whose mirror fails still starts, since relays that mirror each other must be able to.

**Test.** `a_restored_imported_mirrored_or_copied_relay_does_not_vouch` and `a_failed_mirror_serves_as_a_new_store`, in `positions.rs`.

**Cost.** Such a relay is no witness until it has been refilled. The lab names its seeded stores with `vouch_for`.
