# An older pick gave back a role that staff had taken

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** A pick waited for a steward, `role take` was saved, and the next steward gave the role.

**Cause.** A kick of someone who was never admitted does not raise their round.

**Fix.** In round 0, a pick must be dated after every kick or ban that names its member. The client dates a new pick so, and ends an overruled one. Counting such kicks in the round would have made old and new programs disagree about it.

**Test.** `hostile::old_decisions::an_older_pick_does_not_overrule_a_take`.
