# A link to a stored post waited 12 s

Found by a model that tried to break [the fix for a linked post's reactions](gaps-in-reactions-and-mentions.md), which brought it.

**How it showed.** While the relays hung, the API's `post` took 12 s for a stored post in a channel that was not followed. It had taken 0.05 s.

**Cause.** The call waited as long for a stored post's changes as for a post that it lacked.

**Fix.** A stored post waits 3 s, and is then given as `unchecked`. Waiting until the relays are known to be silent was rejected, since that takes up to 10 s.

**Test.** The story `app/stored-post-waits-12-s`.

**Cost.** On a line that needs over 3 s for the changes, the answer lacks them.
