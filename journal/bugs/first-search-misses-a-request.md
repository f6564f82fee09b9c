# A first search missed a new direct message

**Who found it.** A model that tested the command line through a proxy with 60 ms round trips.

**How it showed.** While Ana was away the key changed, and Bob then wrote to her for the first time. Her first `moot search` exited with 0 without it, in 13 of 14 plays. A link to the message was refused.

**Cause.** The note of a new conversation is among the member's mentions. `moot dms` waited for those, but search and links waited only for her own list of conversations.

**Fix.** All three use `until_all_known`. A search whose mentions do not all come in time exits with 4.

**Test.** `e2e::slow_line::a_first_search_finds_a_direct_message_from_after_a_missed_rotation`.
