# The messages of those who had left were missing after a move

**How it showed.** A member wrote 1.2 MB and then left, or was kicked or banned. The owner later changed the relays. Every message was on
every new relay, but a new device showed about half of them and exited with 0.

**The cause.** A reader took a former member's messages for junk after 64 KB. It then read only what was written in time, what a steward had listed, and
what present members had signed. Copies are late, and lists stop at 512 KB of such an author.

**The fix.** A message that is dated before its author's removal is history and not junk. When real junk does narrow a page, the reader also asks
for the envelope keys of former members. If one of them has written junk under its own key, the reader stops asking for that key, and the page says that it is incomplete.
The first fix left out banned authors, and let a kicked account make readers download any amount of rubbish under its own key.

**Tests.** `hostile::departed_authors`, and the stories `history/leavers_history`, `kicked_members_history`, `banned_members_history` and `leavers_late_message`.

**The cost.** Nobody can tell a backdated message from an old one. So a former member can make those who page through its time download
well-signed messages: any amount until it is banned, and then 32 MB a run until it is purged. A reader who needs more than that of banned authors' late
messages is told that the page is incomplete. Former members' keys also count toward the 14,400 that a page asks for under junk.
