# Judging an old epoch without going through every later one

**The problem.** `Terms::as_of` finds the terms in one event's past by taking the later events away. For each rotation that it took away, it went through every ended term. A trial measured 0.24 s at 20,000 events, 8.6 s at 80,000 and over two minutes at 200,000.
A reader calls it for each void rotation, and former staff can sign those with any past that they like.

Times are of a debug build on a busy machine, for 1,200 changes of staff with an epoch each.

| Design | An epoch half way | A backdated rotation beside one uncited kick | Whether that was authorised |
| --- | --- | --- | --- |
| Before | 1,137 ms | 744 ms | 772 ms |
| Consider only endings within the view, as the trial did | 5 ms | 1,519 ms | 918 ms |
| **Look only at the terms that a rotation has rescued** | 8 ms | 9 ms | |
| **Settle only the terms that bear on one account** | | | 0.2 ms |

**The wrong guess** was that the trial's two lines were enough. They stop early if a rotation has seen every change of staff within the view. One void kick of a former moderator, which nobody cites, is a change that no rotation has seen, and the whole cost is back.

Taking a rotation away can only lose an act that survived by that rotation alone. Such terms are rare, so the fold keeps them in a set, and `as_of` no longer goes through rotations at all. It is still linear in the later changes of staff.

That is too much for a question which former staff can pose thousands of times: whether a void rotation was authorised, and whether its dealer was in its audience. Both concern one account. `Terms::bearing_on` collects the signers of whatever names it, and of rotations that raced
its endings, and so on upward, and settles only those, from nothing. So neither a cache nor a budget for each signer was needed. It still goes through the rotations that follow an ending in that chain.

`check_sendable` went through every ended term at each rotation. It now looks only at holders whom an event outside the epoch's past names.

**Tests.** `authority::age_tests` count the events that a question goes through, at two ages. Allocations were tried first, and did not see the quadratic loop, which makes none. The random histories now also compare `was_authorised` with the reference, and 20,000 agreed.
They caught leaving out the rescued terms, but not leaving out the racing rotations, so that has a case of its own.
