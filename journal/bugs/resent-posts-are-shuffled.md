# Messages that were on their way during a rotation were shown out of order

**How it showed.** `disk/slow_disk_delays_calls` failed once in CI. A member sent 40 messages while the owner rotated the key, and another read them in a shuffled order. With the rotation placed 0 to 60 ms before the sends, it failed in 10 of 48 plays.

**Cause.** A message that is not yet saved at a rotation is sealed again, with a later date. Its first copy may have reached some relays too. A reader kept the date of whichever copy came first, and the copies in a page come in any order.

**Fix.** An earlier copy gives its date to the stored post, and screens are told with `Update::Moved`. Two limits keep that safe. Once a page of the channel has been read, its stored dates are fixed, so a post never appears on two pages. A post that was shown live moves by at most 15 s, so its author cannot move it out of sight.

Keeping the first date when sealing again was considered and dropped, because the rules about restrictions and resuming rely on a date being fresh.

**Test.** `cargo test -p folkmoot-runtime sealed_twice` and `a_post_moves_neither`. The story with the moved rotation then passed 120 of 120 plays.

**What is left.** If a page is read between the two copies, the later date stays. A message whose first copy reached nobody is placed where it was sent again, as a queued message is.

**Cost.** One more statement for each repeated message, and a new kind of `Update`.
