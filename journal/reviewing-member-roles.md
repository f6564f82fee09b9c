# Reviewing member roles

[The formats](the-new-formats.md#roles) were reviewed before they were built, and [building roles](member-roles.md) changed them in five places. A model that had written none of it
read those five for leaks, for disagreement between clients, and for what someone without rank can cause. It read the code and wrote a test for each suspicion. Nothing was modelled.

| Departure | Leaks | Disagreement | Without rank |
| --- | --- | --- | --- |
| Calls in the log (field 69) replace an address for everyone | The field names the channel and the message in the clear, which the threat model states. The rest is sealed in the channel's scope | None in the fold. Each reader judges the post itself | Nothing: a call needs moderate, and its fetch names one author and one second. But see finding 4 |
| A private scope has one address for all its roles' mentions | None: whoever listens there has the scope's key | None | A holder can flood the scope's listeners, whichever mentionable role they have. The threat model states such floods |
| A newcomer deals | His header links to nothing, and he learns no earlier key by dealing | None: the fold checks only his signature and that he is in the audience. The other conditions are a steward's policy | Finding 1. He can also cause about two rotations for each pick, which the pace of picks bounds |
| Large deals | None: the steward copies pieces that it cannot open | None: pieces go by their hashes | Finding 2 |
| A mention counts from the date of the edit, and the loss of a role is confirmed by a merge | None | Finding 3 | Giving a role up is confirmed by a merge too, so it opens no window for backdated posts |

## Findings

1. **A dealer could shut readers out.** Only a member whose own message waited would mend rubbish. So anyone who picked an open role could deal good keys to the talkers and none to chosen readers, who then
   read nothing until the role's staff came. Now whoever is dealt rubbish deals again. They wait as those who mend links do, up to a second for each holder. A writer's 5 ms would make thousands deal at once after rubbish for all.
2. **Two members could fill the relays under a steward's key.** Giving up an open role is a removal, which allowed a large deal, and each admission renewed everyone's right to deal. Among 2,000 holders, ten rounds had the steward store ten whole trees.
   It now stores three, and then one in six hours, unless the channel is stopped. Leaving out the dealer's own removals was considered, but a second account gets round that.
   The price: once the allowance is spent, a newcomer whose deal is large waits for it, for the role's staff or for a removal. The allowance is in memory, so each steward has its own, and a restart renews it.
3. **Clients could disagree on since when a role was mentionable.** The run of edits was read in the order of placing, which differs when two are concurrent. It decided only who was notified. It now goes by offsets.
4. **A change of relays made a call 30 s late.** It drops every search, and a dropped search looked like one that nobody had answered, so the fetch backed off. [A trial](trials/late-call.mbox) shortened that wait for everyone.
   Instead a dropped search now starts again at once. The fetches of a conversation's envelopes and of a member's blocks had the same fault, and the second took it for an empty answer.

Not changed: history also takes a channel's 16 newest lists of posters in the order of placing. Clients can differ only if concurrent edits straddle the sixteenth, and then only on whether a former holder's post is hidden or marked as unverified. That was [fixed later](bugs/sixteen-lists-of-posters.md).
