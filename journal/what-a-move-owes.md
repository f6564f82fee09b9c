# What a move owes

**The problem.** Testers showed some twenty ways in which a change of relays or servers succeeded and left something behind. Only the log and the channels' messages could be owed.

**The rule.** A relay or server is retired only when each thing on it has been copied, or given up in so many words. Out of reach is not lost.

| Thing | Who can find it | How it is owed |
| --- | --- | --- |
| The log and channels | The owner, by lent keys | Receipts. What she gives up is named in the list of relays |
| Their files | Whoever can read the posts | The owner's own copy, or a member's receipt |
| Conversations, their files, and blocks | Only their members | Each device keeps the debt, and reads say so |

**Options that were weighed and not built.**

- One `Subject` for all of these in the client's comparisons. Files never reach the client, and comparing needs a listing, which Blossom lacks.
- A shared second address on direct messages and choices, so that the owner could copy them. Any member could then count and time each conversation, and tie it to a note.
- Storing hidden posts, so that the store could list their files. It would put a purged raid on every disk, and still trust the stored gaps, which two of the bugs came from.
- `leaving` lines in the list of servers. Earlier programs would read the list as unset, and upload where nobody looks. A last newline means nothing to them.
