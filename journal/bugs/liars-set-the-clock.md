# Three liars backdated a sender's messages under a small quorum

**How it showed.** In simulator seed 41001185, followers were never shown a saved message. The community had a send quorum of three, and the sender reached four relays, of which three gave a time five hours back.

**The cause.** Under a small quorum, as many relays as that quorum could correct a client's clock. The message was dated five hours back, and followers took it for an old one.

**The fix.** That takes half of the relays, as it does elsewhere, unless no more are in reach than may all be liars. A message that only so few have taken is sealed again, with a new date, once more are in reach.
The first fix waited for a majority, and so left a wrong clock uncorrected while four relays hung. `races::a_small_quorum_sets_a_wrong_clock` caught that.

**Test.** `hostile::small_quorum::three_liars_cannot_backdate`.

**The cost.** A device with a wrong clock that reaches four of eight relays is corrected only if all four disagree with it.
