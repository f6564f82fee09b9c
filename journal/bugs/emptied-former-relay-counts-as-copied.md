# A former relay that came back empty counted as copied

Found by a model that tested the operator's and owner's tools from outside.

**How it showed.** After a rescue, the lost relays were installed again at their URLs. `relays retire` or `relays add` then ended the doubt, and reads exited with 0 without a saved post. So did an ordinary move whose old relay started on an empty folder.

**Cause.** Only listed relays were asked whether they had lost their data.

**Fix.** A former relay whose store began after it was dropped counts as one that does not answer, for pages and for copies. A stock one is asked for the start of the log, which nobody passes on to a former relay any more. At first that was still done, and the next command took the relay for whole.

**Test.** `e2e::moved_history::lost_relays_that_come_back_empty`.

**Cost.** One request to each former stock relay.

**Not done.** A stock relay that was added and dropped again is not asked. It may never have been filled, and going back from a failed move would then call all history lost. That, and a lost stock relay that is listed again, belong to [`emptied-relays-answer-is-final`](emptied-relays-answer-is-final.md).
