# During a move to more relays, a read does not miss the few former ones

**How it showed.** A community moves from three relays to five, and a private channel has not been copied yet. Two of the old relays, which alone saved a message, do not answer.
A read lacks the message and exits with 0. A search likewise calls its results checked without the former relays' edits and deletions.

**Cause.** A page was incomplete once as many relays were silent as it takes to save a message *now*, which is three. Under the old list two had been enough, or one if there was only one relay.
The search for edits and deletions did not count former relays at all.

**Fix.** Both now ask, of every list that the owner has signed, whether the silent relays were enough to save a message under it. Only lists with a silent former relay are looked at, so this ends when those are retired.

**Cost.** While such former relays are silent, reads say that they may be incomplete, also in channels that have been copied. The count of silent relays that is shown is then at least the number that saves a message.

**Test.** `hostile::whole_moves::a_page_is_incomplete_without_as_few`.
