# One liar can make a page run out of time (open)

**How it shows.** One relay leaves a page unfinished, and sends one junk envelope every few seconds. The page takes 30 s, and then says that it is incomplete, unless its caller has run out of time by then. It lacks nothing.

**The cause.** Each envelope that no other relay had gives the slower relays 8 s more, for up to 30 s.

**The attempt.** With that extra time taken away, the page beside the liar ended in time. But `hostile::whole_pages::a_page_waits_for_the_only_honest_holder` then lost a saved message, so it was undone.

**Why no rule for waiting can fix it.** In that test one honest stock relay holds the only copy of a message under a stranger's junk, and sends an envelope every 5 s.
The liar sends the same frames at the same times, and only lacks the message at the end. It can sign the junk itself, and make it of any size and pace that an honest relay might send.
So whenever it stops waiting, a reader has seen the same from both. If it calls the page whole, it loses a message that an honest relay is sending. Otherwise the read beside the liar is incomplete.

The only way out is to ask another question, to which a stranger's junk is no answer: one that names the members' envelope keys. But its answer waits behind the junk on the same connection, which the liar can mimic too.
A new connection and one key for each member and epoch [do not fit the time](many-epochs.md) in a large community, nor at all on a relay that takes 5 s to answer.

**Test.** `hostile::whole_pages::one_liar_that_drips_junk` is expected to fail. The owner can end it by dropping that relay.

**Cost.** None, since no fix was kept.

**Since gaps are stored.** The app shows what the other relays have sent after a second. Ending the page then, with the dripping relay as a harmless [gap](../stored-gaps.md), was rejected for the reason above: `moot read` would exit with 0 while an honest relay was sending it a saved message.
