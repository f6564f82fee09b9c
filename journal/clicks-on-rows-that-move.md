# Clicks on rows that move

**The problem.** A double click on Approve admitted two applicants. The first click was answered before the second landed, by which time the next row had moved up.
A single click goes wrong in the same way when another moderator answers first, or a raider joins. Long lists were keyed by position, so the keyboard's focus also slid from one person to another.

| Option | Verdict |
| --- | --- |
| Confirm each action | Not built. It doubles the work on a queue, and the dialog's button can appear under the pointer too |
| Freeze a list under the pointer | Not built. A touch screen has no pointer, and a frozen list shows requests that were answered |
| Drop the rest of a double click | Kept. It also covers a button that turns into its opposite, such as Lock down, and what lies under a closing dialog |
| Have a row that has just moved take no clicks for 500 ms | Kept. It covers changes that others make |

Both are in `web/src/ui/aim.ts`. The second watches a whole page or dialog and not each list, because a queue that shrinks moves the invites below it. The timeline is left out:
measuring rows forces a layout at each change, and removing a post asks first.

`mistakes.spec.ts` shows that each is needed by itself. With only the second, a second click that comes after the row has settled approves the next applicant. With only the first,
the next applicant's button lies under the pointer in the first frame after someone else's answer.

"Approve all" meant whoever was waiting at the click, who need not be those on screen a moment before. It now names them, and answers no others.

**The cost.** A click within half a second of a move does nothing. While a raid is still arriving, its list moves most of the time, so lock down first. The 500 ms is a judgement, not a measurement.
