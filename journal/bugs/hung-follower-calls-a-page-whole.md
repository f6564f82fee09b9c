# A follower on hung lines called its pages whole

Found by a model that recorded requests and answers under faults.

**How it showed.** All of an app's lines hung. For over 20 s, reads with `fetch` lacked a saved post and showed a deleted one, with no doubt.

**Cause.** A follow closed every gap [until the sockets were given up](offline-page-is-called-whole.md), which takes up to 45 s.

**Fix.** A read that may fetch relies on a follow only if a quorum has answered in the last 8 s, as a send does. Otherwise it asks, and after 2 s goes on as if the channel were not followed.

**A wrong guess.** The first try went by `caught_up`. In an app that nobody uses that stayed true for 44 s.

**Test.** The story `app/hung-follower-calls-a-page-whole`.

**Cost.** One round trip before the first such read, and for a minute the syncs of a member who is typing. The newest page, and reads without `fetch`, ask nothing more.
