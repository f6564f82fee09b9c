# After relays are added to a short list, a read can lack a message and call itself whole

**How it showed.** An independent review saw it in the code, and a test confirms it. Two of three relays save a message in a private channel. Five relays are added while its members are away, and then those two go down. A read lacks the message, and counts only two silent relays, which is too few to call it incomplete.

**Cause.** A read is judged by how many relays save a message now. Under the shorter list fewer were enough. [The fix for former relays](few-former-relays-hide-a-message.md) does not cover relays that are still listed.

**Fix.** When the silent relays were enough under an earlier, shorter list, a read asks the other relays for the scope's marks. It is incomplete unless they show that enough of the silent ones were copied after the last message
could be saved under that list, which is taken to be 30 s after it was replaced. A search for edits and deletions does the same. Members used to write no mark if there was nothing to copy, and now write one if it is the first to show this.
Only marks on the added relays count. An independent review showed why: if the owner is killed as she signs the longer list, it arrives long after its date, and the first relays' marks of that time had passed for the copy.
Counting every earlier list without the marks would have called all reads incomplete for ever while a community's first relay is down.

**Cost.** Nothing changes for a community whose list never grew from fewer than four relays, and no format changes. In the others:

- A read without those first relays makes one more request of each other relay, or one for each of a private channel's epochs since the change until it finds the marks. It waits up to 5 s in all. Each scope gets one more mark on each relay, and again after a rotation that hides the last.
- The copy that is made as the relays are added is too early to count. The next comparison counts, which is when a member of the scope next connects, or some ten minutes later. If the first relays go down before that, reads are incomplete though nothing may be missing.
- Plain members' marks count only until the next rotation, since a removed member could forge them, and staff believe only their equals and seniors. A client that stays online writes its marks again. If no mark counts and the first relays are down, reads are incomplete again.

Both last until the relays are back or the owner has taken them off the list. The fix is for pages and searches. [Followers have their own](follower-leaves-the-first-relays.md), and the false marks are [an open bug](added-relays-mark-whole-pages.md).

**Test.** `hostile::whole_moves::a_page_is_incomplete_without_the_relays`. `marks_from_before_a_longer_list` is the late list. `a_page_is_whole_without_the_first_relays` and `a_public_page_is_whole_without` show that it ends with the copy.
