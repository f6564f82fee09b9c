# Doubt marks a post

## The problem

A reader could only show a post or hide it. Where it could not know, either choice was wrong in some run, and six open bugs came of that.

- Slow mode gave each interval to its author's earliest post. So a saved post could lose its turn later, and its device had to watch it and send it again. Four bugs lay in that machinery.
- A ban that waits for its past looks like a made-up one. To hold its target's posts let a moderator silence a member, and to show them let a banned account speak.
- Chat waited 2 s for a sync, and was then shown as if the answer had come.

## The decision

A post in doubt is stored and passed on with a `PostMark`. It is folded, notifies nobody and is not unread. `chat/marked.rs` gives the mark, and judges the post again when the doubt can have ended.
The store keeps a mark until a copy comes without one. Slow mode never hides a post or sends one again.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which post has the turn? | The first that a reader gets, in memory | The earliest by date needs a table, and has to take back what was announced. Readers agree then, which nothing needs once no post is hidden |
| Does a sender still ask the relays? | Once, before sealing | Without it, a member's second device posts in the same interval in plain use, and is marked |
| Two devices at once | One more post within 3 s of the first is unmarked | Marking it would fold an honest post in a healthy community. The price is two posts an interval for an altered client |
| A post from the moment when slow mode began | No turn and no mark | It was "date unverified". But dating a post before slow mode gained as much, with no mark |
| How is a lifted mark announced? | The row takes a new serial, and is new to everyone who skipped it | A change in place is missed by a bot that keeps a serial |
| How do programs ask? | `Update::Marked`, `stored_after_with_marked`, and `marked` in a push | A flag on `Update::Posted` would give existing bots what slow mode used to keep from them |
| An edit in doubt | It waits, and is fetched again if the doubt outlives the run | Its words would be shown in a post that has no mark |

## Restrictions that wait

Under load, two followers were once shown a post 6 and 8 s into a lockdown, after a partition. Its seed did not show it again. Reading the code gave three ways to it, and all are closed. Only the first two have tests.

- A lockdown or timeout that waited for its past counted for nothing. It now marks posts as a ban does, but for two minutes only, since a made-up lockdown would mark everyone.
- Chat that had waited 2 s for a sync was shown.
- The app pushed what the store had announced, though the log had ruled it out since.

## Costs and limits

- A post in slow mode takes one request to each relay where it took three, and one small write where it took three. Nothing else changes on the wire. Counted from the code, not measured.
- Each run of a reader gives out turns afresh. So each time that an altered client's burst is fetched, up to two more of its posts lose their marks. In history those are the newest.
- Three devices that post within 3 s get one post marked. So does a device that cannot hear of the other's post, which takes a fault.
- An upgraded home fetches a channel again from its first interval of slow mode, when it is next read, since what was hidden is not on the disk.
- Outside tests, 752 lines went and 664 came. The look before sealing stayed, so less went than we had hoped.

Tests: `hostile::slow_mode`, `hostile::overtaking`, the store's `tests/marked.rs`, and `e2e::late_copies::slow_mode_marks_a_second_post_and_hides_none`.
