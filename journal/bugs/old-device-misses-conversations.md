# A device on 0fc936e misses conversations

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** Ana wrote to Bob from an upgraded laptop, and he answered. On her phone, which ran 0fc936e, `dms` was empty and exited with 0.

**Cause.** By reading, an opening has trailing bytes that 0fc936e cannot decode.

**Fix.** Each opening also goes out without its trailing dates. It has the same `at_ms`, so it lifts no block, and upgraded devices rank it below the full one.

**Test.** `hostile::direct_lists::old_device_misses_conversations`.

**Cost.** One more small envelope for each opening. A device on 0fc936e goes on listing a conversation that an upgraded one has closed: its one date cannot both rank a closing below an unseen block and say which posts it covers.

**Tried first.** Sealing it with fresh randomness moved every later random draw. `hostile::costs::thirty_direct_conversations…` then counted 132 requests against its 130, because in a reconnection a quarter of an hour later one relay's six streams were opened twice. Deriving the envelope from the full one leaves the draws alone. So that bound holds for its seed, and not for all.

**What that left.** `old-close-new-answer`, found by a model that tested this fix. The old device takes a closed conversation for open, so its post there came with no opening, and the answer was a request. An upgraded device that had yet to hear of the closing did the same.

Any device that sees a post of the member's own, written after the closing was made, now makes the opening, with that post's date. It goes by when the post was written, or a queued goodbye would undo the closing after it. That costs one choice from each such device. The tests are `old_close_new_answer`, `a_post_from_a_device_that_had_not_heard_of_the_closing_reopens` and `a_post_that_was_queued_before_a_closing_does_not_reopen`.

Not chosen: a closing in the short form. To cover the other's posts it needs their date, and would then lift blocks that it did not know of.

**Still open.** While requests are off no upgraded device listens to a closed conversation, so none sees the old device's post. Listening would let in the posts that the switch is meant to keep out, and was not tried. The second half of `old_close_new_answer` is expected to fail.

**Closed.** Earlier programs are no longer provided for, and send nothing after [the switch of format](../one-switch-of-format.md). The short form and its test are gone. So is the second half of `old_close_new_answer`, which needed such a program's post.
