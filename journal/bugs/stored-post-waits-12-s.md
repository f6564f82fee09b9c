# A link to a stored post waits 12 s (open)

Found by a model that tried to break [the fix for a linked post's reactions](gaps-in-reactions-and-mentions.md), which brought it.

**How it shows.** While the relays hang, the API's `post` takes 12 s for a stored post in a channel that is not followed. It took 0.05 s before, as it still does if they answer or refuse.

**Cause.** The call always goes through `fetch_posts`, and `check_lines` does nothing for such a channel.

No fix has been tried.
