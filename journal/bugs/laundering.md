# Stewards signed junk that every newcomer had to download

**How it showed.** A member made large void events and kept saying that they were stuck on them. A steward published each again under its own key. After ten minutes a newcomer downloaded 7.4 MB instead of 51 KB.

**Cause.** A steward published whatever it was asked for, every 20 s.

**Fix.** It answers only for events that the log cites, and for each only once in a run. Unless the event is among the few that are not packed yet, it first looks whether a majority of the relays has a copy by sitting staff. The first fix had only the first rule, so a member could still have the real log copied again and again.

**Tests.** `hostile::second_audit::a_member_cannot_have_a_steward_sign_junk`, and `hostile::hidden_pasts::a_member_cannot_have_a_steward_copy`.

**Cost.** An answer about an older event takes two more round trips. A member can have each run of a steward copy the unpacked events once, which is about 40 KB.
