# A hand-over swallows the former owner's mention of everyone (open)

Found by a model that tested the core from outside.

**How it showed.** The owner wrote `@everyone`, and handed the community over. A member who returned afterwards was not notified.

**Cause.** By reading, `log/roles.rs` goes by the author's present rank.

**Still open.** No fix has been tried. `hostile::role_mentions::a_hand_over_swallows_no_mention_of_everyone` is expected to fail.
