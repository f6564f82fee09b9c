# A reader who was behind on the log took honest chat for junk

**Who found it.** A model that profiled `audience-10000` as it collapsed. Readers spent a core on `chat::flood` and on filters of write keys, though nobody flooded. The two causes below were found by reading, and that they are what the profile showed is a guess.

**How it showed.** After 64 KB of junk a reader names write keys for the rest of her run, so every rotation makes her open and list her chat again. More junk then passes for a member's flood, and she reads all but recent speakers last. Both make her later still.

**Cause.** Two kinds of honest chat counted as junk:

- Chat under a rotation that she held, and whose past she lacked, after 4 s or 1 MB.
- Posts by newcomers whose admissions she lacked. These were never pardoned, so they added up over a run.

**Fix.** The first counts only once the 8 MB for locked envelopes is full. The second has an allowance, if the post is under the current key and cites an event that she lacks. Naming write keys would not shut such posts out anyway.

**Tests.** `spikes::chat_under_a_rotation_that_waits_for_its_past_is_no_junk` and `nor_is_chat_that_overtakes_its_authors_admission` failed before.

**Cost.** Staff who make up a rotation can have a reader download 8 MB of junk before she narrows her filters, where it was 1 MB. A member who makes up authors gets 1 MB and 48 KB a second more before that counts as a flood.

**Still open.** A reader who lacks the rotation itself for 4 s still narrows her filters, since she cannot tell its chat from junk. Nothing widens them again.
