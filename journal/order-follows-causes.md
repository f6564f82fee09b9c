# Listing a post after what its author had seen

**The problem.** A reply from a clock 1 s slow was listed above its question. Clocks within 2 s of the relays' are not corrected, and `Date` headers count whole seconds, so two honest members can be 5 s apart.

| Option | Verdict |
| --- | --- |
| Name the posts that were seen, and sort by that graph | It needs a new format, and relays page by date, so a page could not be sorted without the pages around it |
| Have readers move a reply below the post that it quotes | Most answers quote nothing, and a post must not move once a page has it |
| Date a post after the newest one seen, without limit | One wrong clock takes every date with it |
| The same, up to 5 s ahead | A restriction hides what is dated over 2 s after it. So a raider who dates ahead would get the last 3 s of honest posts hidden by the lockdown that he provokes |
| Wait until our clock has passed the newest one seen | One member whose clock is 2 s fast delays every post in a busy channel by 2 s |
| **Date up to 2 s ahead, and wait out the rest** | Chosen, and the only one built |

Readers used to cut dates off 2 s ahead of their own clocks, which put a slow reader's posts in the order of arrival. They now do so at 5 s.
The newest date is kept by the client, and read from the store once at the start. Asking the store at each send would make a send wait behind any search.

**The cost.** One table lookup for each post received, and no bytes. Between clocks up to 2 s apart nothing waits. A member who keeps dating posts 5 s ahead delays the others in that channel by 3 s, until he is removed.

**What is left.** Where relays send no `Date`, clocks can be further apart than 5 s, and then the order is theirs. Nobody can both follow a date that is an hour ahead and stay near the true time.
A question that was sealed twice has the later date for a reader who finds only that copy.

The tests are `hostile::order`.

## Naming what was seen

[The switch of format](one-switch-of-format.md) made the first option possible, for display alone. Storage, paging and restrictions still go by dates. A post names up to three that its author had been shown, and is listed below them among the posts that are shown together.
The wait is gone: a post is dated at most 1.9 s ahead, and its names do the rest.

| Question | Choice | Why not the other |
| --- | --- | --- |
| Move the answer down, or the question up | Down | A backdated post could lift another's out of sight |
| Name the newest by date, or the lowest on the screen | The lowest | An answer from a slow clock is dated before many others, so the answer to that would not name it |
| Bound how far a post moves | No | A question that is sealed again days later would stay below its answers |
| Let a page's oldest post move | Not in `moot read`, if there are older ones | Scripts go on from the first post of a page, and would get that one twice |

**What is left.** Across a page's edge the order is that of the dates. A post that is dated far ahead takes those that name it along, so posts of senders who read nothing, such as bots, are then listed above them.
Before its switch a community has only the dates and replies, and without the wait an answer from a clock that is 2 to 5 s slow can precede its question there.
