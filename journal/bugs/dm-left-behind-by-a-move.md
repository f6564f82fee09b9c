# A conversation that a move left behind passed for whole after 30 days

**How it showed.** Found by a model that read the documents and the code. Its read then exited with 0 and a note.

**Cause.** The wait for vouchers expired, since a device may be gone for good.

**Fix.** It no longer expires for a conversation from before the change. So that this is seldom for good, any device of either member fetches the conversation from the retired relays while they run, and then vouches for both. A device that has once seen both vouch can speak for all of it after the next change.

**Tests.** `dm_left_behind_by_a_move` in `log/departures.rs`, `e2e::direct::a_new_device_gets_blocks_and_conversations_from_retired_relays`, and the seeded `e2e::moved_at_random`.

**Cost.** Retired relays see members ask for addresses that they knew already, for up to 30 days. The first `dms` after a change waits up to 6 s for them. If they were off and the other never returns, the conversation's reads exit with 4 for good.

**Not done.** Dropping the expiry for all. Every first message to a member from before the move would then read as incomplete until it was answered.

**Too wide at first.** A second tester found reads that waited for good for the voucher of someone who had been kicked. A device that has an ended conversation whole now vouches for both, and otherwise that wait expires as it did. The test is `hostile::direct_moves::ended_conversation_is_incomplete_for_good`. Retired relays are also tried once however long ago the move was.

**A race in the fix.** On a busy machine the test once read an empty conversation as whole. By reading, a list of kept envelopes that was asked for before the salvage could be taken for the answer after it, so the device vouched without giving them. Such an answer is now dropped. With 30 runs at once on four cores, 2 of 60 failed before that, and none of 60 after.

**Since the verdict.** A wipe of stock relays is now reported, by the resets of [one verdict](../one-verdict.md).

**What a retirement can demand.** It was asked to take the same proof for direct messages as for channels. Three ways were weighed, and none was built:

| Way | Why not |
| --- | --- |
| Each member publishes that she has carried her conversations, and the owner waits for all | One member who never returns holds every move. The word of one device says nothing of her others. And whoever has an invite could watch who comes online |
| The owner copies all that is under the community's write keys | Our relay lists only by address. With such a listing, any member could count all conversations and time them |
| The command waits for the owner's own conversations | Her device keeps those envelopes and gives them to the new relays by itself, so they do not depend on the old ones |

So the command says what it has not done. Its note used to read as if the date ended the need. It now says that direct messages, their files and blocks are not copied, that nothing shows who has yet to carry them, and that members who are away for longer need the relay after that date.
`moot servers set` said nothing of the files of conversations, and now names the retired servers in the same way.
