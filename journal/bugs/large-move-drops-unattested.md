# A move of a large community lost messages that nobody had attested to

**How it showed.** Among 1,200 members, a moderator's ban brought a rotation, and a member spoke under it. The moderator's own ban then made it void, and the relays withheld its keys from the owner.
Her change of relays ended with nothing owed, and the message was gone for good. Separately, the mark on its page went once 300 members had been kicked.

**The cause.** Above 1,000 members, senders do not attest to an epoch that moves no channel, because their envelopes speak for it. Readers heeded those envelopes, but a move took them for junk.
And readers went by the number of members now, not when the message was sent.

**The fix.** There a move copies every envelope that names a void epoch which the copier cannot open, as it already did for counting ones. Readers and copiers count the former members too.

**Tests.** `hostile::unattested::a_move_of_a_large` and `what_nobody_has_attested_to_still`.

**The cost.** Former staff who make up a rotation can have such a move download strangers' junk, and copy their own. A small community that has had over 1,000 members in all can be [marked with junk](former-staff-junk-marks-pages.md) as a large one can.

**Two more cases** had been noted by reading, and both lost the message when they were played: a rotation whose past the owner lacks, and a private channel of over 1,000 that she copies by lent keys.
The copier had judged an envelope by trying to open it, which needs a placed rotation of one of her own scopes. She now goes by the epochs that it names, which the control key shows.
The tests are `it_does_so_too_if_the_owner_lacks` and `and_in_a_large_private_channel`. The second passed at first, because the lender stayed long enough to copy the channel himself.

**Refills** lost such a message too, once each relay had been wiped in turn. A steward's refill of a relay that has lost data now copies these envelopes (`so_does_a_stewards_refill`). After a made-up rotation it then downloads strangers' junk as well.

**Ordinary members' refills** were at first left out, or one made-up rotation would have every member download that junk. They copy these envelopes too, until 4 MiB that they cannot open has come (`and_an_ordinary_members`). Beyond that it takes a steward, and the test's second case is expected to fail.

**Since then** a refill copies by id whatever a tally names, with no key and past any junk (`hostile::tallying::a_refill_copies_what_a_tally_names`). What is left is a message that only purged accounts could have tallied, as in that second case.

**How it ended.** A total bounded the junk, and so does a pace. After 4 MiB a member's refill notes its page, copies all else by the write keys that it knows, and then comes back to that page at 48 KiB a second. It earns no mark before it has ended, or a steward who came later would take the relay for whole.
Slowing the whole refill was smaller, but junk would then hold up the posts that she can open. The test's 9.6 MB now pass. A flood can still delay the copy until the last holder has gone.
