# A second that former staff had overfilled marked every page

**How it showed.** In seed 11103 of the check under load, with three stock relays of eight and two relays down, some reads said that a withdrawn key might hide messages. It came back in each of three more plays.

**Cause.** A log of the search for void rotations showed both stock relays in reach ending it as truncated: one second held more of the former staff's envelopes than the reader could be sure of having listed.
That left four answers, which is no quorum, so the signers stayed unlisted. With all the relays up, the five with feeds were enough.

A wrong guess cost two plays. The failing reads were over a second quicker, so the page seemed not to have waited for that search. They were quicker because a firm doubt asks for no attestations.

**Fix.** Such a relay counts as having answered. Only the signers can write what that search asks for, and on a stock relay they could as well delete it. The attestations that are read for that reason cover this too.

**Test.** `hostile::attestations::a_second_that_former_staff`.
