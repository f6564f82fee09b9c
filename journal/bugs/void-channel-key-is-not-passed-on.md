# A private channel's void key is not passed on

**This bug is open.**

**How it showed.** Seeds 11000 and 11005 of the check under load broke `recovery`: a member's last read of the private channel called itself incomplete. In the first it had all 29 posts.

**Cause.** The thief banned the channel's only admin, and signed a rotation that a member dealt. The succession made both void. The admin was left out of that key, so her next rotation could not link to it.
She and anyone added later are told for good that a key from that time was withdrawn. That is true, though here the authors had sealed every post again. Any void ban of all of a channel's staff would do the same.

**Not tried.** A member who holds such a key could deal the next rotation, which would link to it.

**Test.** `under_load.py --seeds 11000`, when someone writes in the channel during the theft.
