# A switch of format was called queued, and was not

**Found by.** A model that tested the operator's tools from outside.

**How it showed.** `moot format switch` exited with 3, "it goes out when it can", if the history took over 15 s to download or the relays were down. Nothing was queued, and the community never switched. The API answered `saved: false`, and forgot the switch if the app stopped.

**Cause.** The edit is queued only after a tally and a search for files. One deadline covered all three, and was reported as queued work.

**Fix.** `prepare_switch` does the first two for [as long as they make progress](reads-give-up-while-data-flows.md), and otherwise fails with "nothing is queued". The edit then goes the way of any staff command.

**Test.** `blackbox/stories/stored`, without the relays.

**Cost.** `switchFormat` may take longer than 10 s to answer.
