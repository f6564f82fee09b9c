# Keeping what a device may lack as gaps

## The problem

What a device lacked was known only for a moment. A page had four flags, and a follower's `Event::Gap` had one date and no channel. Neither was stored, and nothing asked again. Five faults came of that:

| Fault | What was not known |
| --- | --- |
| A page left out two slow relays for good, and the app did not warn | Which relays had yet to be read, and for when |
| A follower's gap stayed until someone paged over it, and made every channel be fetched again | Its channel and its start |
| An old page or a quote showed text that had been deleted | That an unfetched stretch lay after the post |
| Search said "Nothing found" for history that was never loaded | What had been loaded |
| Reads after a rescue called themselves whole | That the lost relays had never been copied |

## The decision

`Gaps` is a table of intervals for one channel, each with a cause. It has two changes: a gap opens, or some seconds are fetched and keep only what that fetch left. The client emits them, and the store applies them in its queue of messages.
The client applies them to a table of its own, from which `history/filling.rs` picks the next page to fetch unasked.

| Choice | Other option | Why |
| --- | --- | --- |
| The client fills | The runtime fills, from the database | The simulator and the hostile tests run only the client, and would not have seen the load or the faults |
| A fill is an ordinary page | A plain search of the silent relays | It would have needed its own defence against junk, and its own keys and traces |
| A fill asks only the unread relays, and takes the others as having answered | Ask all again | Stock relays each send every envelope, and three slow relays would have been left out again each time |
| A fill is cancelled when a page is asked for | Run them side by side | They share each relay's turn, so a slow relay would have held the page for up to 30 s. They also share the reader's count of locked envelopes |
| A fetch replaces the gaps in its seconds | Keep only the relays that were silent both times | That is sound only for seconds that were over at the first fetch. Replacing errs toward a warning, which a fill then ends |
| Lost relays are worked out from the log | Store the gap at the rescue | A new device must say the same |
| Edits and deletions are fetched only if a gap lies after a post or its quote | With every page | Scrolling back in a followed channel then costs no request more than before |
| A quote that could not be checked is shown, and its reply is `unchecked` | Withhold it | With three relays down, nearly every quote would have gone |
| `search` keeps its result, and `unsearched` is a new call | Make the result an object | That would have broken every program that searches |

The other options were rejected by reasoning, and not built.

## What it did not replace

The plan was that `Gaps` would replace five modules. It replaced none, because they answer other questions.

- `heard` and `marks` say where a feed resumes. A gap would turn those messages from live ones into history, which bots treat differently.
- `lost` decides whether dropped envelopes matter, and `page_end` whether an unopened epoch was used. Both now report gaps.
- `Coverage` says what this run need not fetch again. Trusting the stored table for that would keep a message hidden after its ban had turned out void, since hidden messages are not stored. It now forgets one channel at a time.

## Wrong guesses

- One backoff, from 4 s, was to do for every cause. Beside a made-up rotation with a false attestation, a reader then downloaded its page five times in 30 s. A missing key and junk now wait 2 minutes, and a new key cuts that short.
- Patience for the messages was to be enough. Three stock relays that were 10 s late gave their message, but the gap stayed, since their traces had only 10 s. A fill now waits for those too.

## What it gains and costs

Three hostile tests asserted that a message was missing and reported: a newcomer's first words under a flood, 4,200 posts under a void ban, and copies under junk. All three now get every message.

| Case | Cost |
| --- | --- |
| No gap | No request. Each page rewrites its channel's few rows |
| A relay that is down | Nothing. When it is back, it sends once more the pages that were read without it |
| A relay that never answers | At most 9 pages asked of it in 20 minutes, and then about three an hour for each channel |
| A gap of any size | 2 MB at once, and 44 MB a day. Stock relays each send their own copy |
| An old page after a gap | One query of each relay |
| `moot search` | At least one page of 32 for each channel |

Reactions are not at the address of edits and deletions, so those in a gap are missing from an old post until it is filled. A gap in the mentions is reported and not filled.

## A warning that outlasted its cause

On a busy machine a browser test kept its warning for over a minute after three silent relays had answered. The first guess was a lost push. Holding the relays for another
0, 25, 60 and 110 s gave 11, 1, 49 and 13 s until the warning went: each fill gave up after 20 s, and the wait before the next doubled, up to half an hour.
Waking the fill when such a relay next speaks was considered, but an idle client asks it nothing. So the wait now stops at 24 s where the member is being warned.
Only the silent relays are asked, within the same allowance.

That was only half of it, for the test failed again. Ten copies with their gaps printed showed one second left as never fetched. The app had shown a stored page in place of a slow one,
the slow one had stopped short of it, and the next was asked for from below. What nobody has asked for is not filled, so the warning was true and lasting. The app now asks for the rest.
