# A channel that was dated in the future passed for whole

Found by the model that made dates saturate, while asking what such a date would then mean.

**How it showed.** An admin makes a channel in an event that is dated tomorrow. A member posts, and every relay loses its data. A page of the channel was then empty, and called whole.

**Cause.** Nothing can have been said in a channel before it was made, so the verdict passed over all losses before that date.

**Fix.** A date of the channel or of its first key counts only once it has come. A hostile admin can still hide a loss in the time between the real date and the claimed one, once that has passed.

**Test.** `a_channel_that_is_dated_in_the_future_does_not_pass_for_whole_once_its_posts_are_lost`.

**Cost.** Until its date, such a channel is doubted for losses from before it was made.
