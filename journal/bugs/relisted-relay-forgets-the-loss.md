# A loss was forgotten while a relisted relay was down

Found by a model that tried to break [the fix for relays that come back empty](emptied-former-relay-counts-as-copied.md).

**How it showed.** Two lost relays came back empty and were added again, and reads rightly exited with 4. Once one of them was down, removed or wiped, reads exited with 0 without the saved post.

**Cause.** Each reader judged by the relay's present store, and took one with no known date for one that came back whole.

**Fix.** The owner, who is connected to such a relay when she fills it, says in her list that it came back empty. Its loss then stands whatever becomes of it. Taking an unknown date for a loss was rejected: every relay that came back whole would have raised an alarm whenever it was down.

**Test.** `e2e::moved_history::lost_relays_that_come_back_empty`.

**Cost.** One more list in the log, whose new line 0fc936e ignores. The loss stays even if the relay's old disk turns up later. A stock relay has no date, so it is [not caught](emptied-relays-answer-is-final.md).
