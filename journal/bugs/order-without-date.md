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

## Across the edge of a page

What is left takes clocks that are 1.9 s or more apart. The answer then has the earlier date, and pages are cut by date. One of three has to give.

| Who | How | Why not |
| --- | --- | --- |
| The sender | Dates her post after the question | The first row above. `posts_from_the_future_move_no_honest_date_by_more_than_two_seconds` forbids it |
| The sender | Waits | The second row. `a_post_that_is_dated_ahead_holds_up_no_answer` forbids it. To her, a slow clock and a raider's date look the same |
| The reader | Puts the answer on the question's page | Relays find posts only by date, and a post of any earlier date may name the question. So the newest page would need all of the channel's past. Without that, an answer that is fetched later belongs on a page that has been given, and is lost to a script that pages on |

With no bound on clocks that is a proof. Where relays tell the time, clocks are at most 5 s apart, and the third way would work by fetching 5 s more behind every page. That is a price: 1,500 more posts for each page of a channel with 300 a second.

So no page hides it. Each post in the API has `after`, and now so has each in `--json` and in an export. The app orders its whole window by that, and `moot read` each page.
Before the switch of format a post names nothing, and the order holds for clocks up to 5 s apart.

**A second opinion,** by a model that wrote none of this and played nothing. Both rows about the sender hold: to wait or refuse would let one fast clock hold a healthy channel. So does the proof for relays that tell no time.
Where they do tell it, **the reader's price is overstated.** The 5 s behind a page are the start of the next older one, so a series of pages fetches them once. In most channels they hold a post or none, and a page already fetches up to 512 later messages for reactions.
The real cost is code: an answer that is moved up to its question's page must be left off the older one. So this part is fixable and not built.
