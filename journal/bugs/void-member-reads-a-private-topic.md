# A void member's key opened a private channel's later topic

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** He was added to the channel, and then his admission to the community turned void. The channel never rotated.

**Cause.** Intruders were sought only in the epoch's audience, and he had been delivered the key.

**Fix.** They are also sought among those added since.

**Test.** `hostile::newcomers::a_member_whose_admission_turns_void`.
