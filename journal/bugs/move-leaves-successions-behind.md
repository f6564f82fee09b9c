# After two hand-overs and a move, new devices dialled the founding relays for ever

**How it showed.** Found by a model that tested the operator's tools from outside. After two of `owner give`, a `relays set` that exited with 0, and switching the old relay off, every new device and newcomer dropped the new relay at once and dialled the old one. It struck about half of such communities.

**Cause.** A move copies the log by its authors: present, former and void staff. A succession's envelope is signed by the recovery key, which is none of those. The newest succession still arrived, since members pass on the grant that the owner acts under, but the one before it often did not.
A new device then could not place anything from that succession on, gave up on the gap, and followed the last list that it could place.

**Fix.** A comparison of the log also asks for the recovery key's envelopes. For communities that have moved already, the owner copies the successions under her own key, as she does the events of earlier owners. A device that was stranded needs `moot recover` again.

**Wrong guess.** That the device left the link's relays too soon, and should wait for the rotation that the link names. It had read all that those relays held, so waiting would have brought nothing, and a link that names a lost rotation would have kept it on retired relays.

**Tests.** `hostile::hand_overs::a_move_takes_every_succession_along` and `the_owner_gives_the_relays_the_successions_that_they_lack`. With the real programs, the tester's story stranded 6 of 6 communities before and 0 of 6 after. A community that the earlier program had stranded was mended by one `moot status` of its owner's.

**Cost.** One more author in a filter, once there is a succession. Each of an owner's devices publishes one small envelope for each succession, and again after a later one.
A first version named the recovery key in every community. That took `costs::thirty_direct_conversations_for_an_idle_member` two requests over its bound, by a way that we did not trace. Without a succession its figures are now as before.
