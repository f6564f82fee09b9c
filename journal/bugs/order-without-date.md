# On relays that tell no time, an answer can precede its question

Found by the model that wrote [the dating of posts](../order-follows-causes.md).

**How it shows.** No relay sends a `Date`, and the answerer's clock is 20 s slow. Every reader who goes by the dates lists the answer first.

**Cause.** A sender follows a date only up to 5 s ahead of her own clock.

**Why it is open.** She gets the same bytes if her clock is right and the question is dated 20 s ahead on purpose. Nothing was built, since each rule fails in one of the two cases.

| Rule | In the other case |
| --- | --- |
| Date the answer after the question | A raider drags honest dates ahead, and the lockdown that he provokes hides those saved posts |
| Wait until her clock has passed that date | One fast clock holds up every post in the channel |
| Find the time to the second by which dates a relay refuses | It works only on relays that refuse some. An operator's own limit would set right clocks wrong |

A fix needs posts that name those before them, which is a new format.

**Test.** `hostile::order::an_answer_follows_its_question_on_relays_that_tell_no_time` is expected to fail.

**Fixed.** Posts now [name what their author had seen](../order-follows-causes.md#naming-what-was-seen), once a community has switched its format. The test is a plain assertion.

**A regression, and its fix.** The sender's wait went with that change, also for communities that have not switched. It is back for those: `hostile::order::before_the_switch_the_dates_alone_keep_a_conversations_order`.
