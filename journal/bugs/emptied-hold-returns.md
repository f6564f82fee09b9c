# After every relay was wiped, one member's sends were held for a second time (cause not proved)

**How it showed.** In seed 2084 of the check under load, all eight relays were wiped while one member was cut off. Her hold ended once she was back, returned a second later, and lasted 47 s while others were sending.

**The likely cause.** A running client took a wiped relay that lacked her rotation for one that was restored from a backup, and went on discounting it after its refill. With all eight discounted she needed every relay's answer, and two were lying.

**The fix.** A wiped relay is now known [by its store](replayed-relay-vouches.md), and counts again once staff have vouched for it.

**Test.** `hostile::witnesses::a_member_who_slept_through_a_wipe_…` shows that cause, and `a_hold_does_not_return_…` does so beside two silent relays, with a send every 3 s for a minute. Both fail if a wiped relay is taken for a restored one again. The first record is gone, and the seed now wipes the relays at another time. Three replays of it did not break `prompt_send`.

**Cost.** That of [knowing a relay by its store](replayed-relay-vouches.md).
