# A hand-over swallowed the former owner's mention of everyone

Found by a model that tested the core from outside.

**How it showed.** The owner wrote `@everyone`, and handed the community over. A member who returned afterwards was not notified. A moderator's resignation or demotion did the same.

**Cause.** `log/roles.rs` went by the author's present rank.

**Fix.** The mention also counts if its call does, which the author signed in her term. A post that is backdated into the term has no such call.

**Tests.** `hostile::role_mentions::a_hand_over` and `a_demoted_moderators_mention`.

**Cost.** One lookup for such a mention from someone who may not moderate.
