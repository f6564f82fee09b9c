# A short command kept mentions from being reported

**How it showed.** A member was mentioned under a new key while away, ran `moot status`, and then opened the app. It reported no mention.

**The cause.** The command stored that mentions had been received up to now, before it had the key that gave their new address.

**The fix.** That mark follows the same rule as [a follower's](restart-while-locked.md), and is stored after the messages. A relay that was out of reach keeps the mark that it had,
so a mention that only it holds comes in a later run.

**Tests.** `hostile::resuming::a_short_run`, `hostile::resuming::a_mention_on_two_relays`, and the story `disk/command_swallows_mentions`.

**The cost.** A new record in `state.db`. A version from before this fix refuses a home that has it.
