# Search on a new device skipped blocked and closed conversations

**Found by** a model that tested the clients from outside.

**How it showed.** `search --all` exited 0 without a blocked conversation's earlier posts.

**Cause.** It fetched only open conversations.

**Fix.** It covers all but the requests that are not shown (`View::searched_conversations`).

**Test.** `e2e::direct::a_conversation_has_requests`.

**Cost.** One more page for each such conversation.
