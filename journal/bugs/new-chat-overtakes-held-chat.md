# After a pause, new chat overtook the chat that was held

**Who found it.** A model that tested [the hold after a pause](chat-overtakes-a-ban.md) from outside, by stopping `moot read --follow` while a member posted.

**How it showed.** The follower printed the newest posts before those of its pause.

**Cause.** Chat that came after the sync was sent waited for a second sync, while the first one's answers let newer chat through at once.

**Fix.** The first message that a pause no longer holds takes all the held chat ahead of it. Holding new chat while any is held would never end in a busy channel, and one relay that answers no sync could slow all chat.

**Test.** `hostile::overtaking::new_chat_does_not_overtake_what_a_pause_has_held`.
