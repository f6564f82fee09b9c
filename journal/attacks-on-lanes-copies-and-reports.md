# Attacks on lanes, copies and reports

A model that had written none of them read [shared sockets](shared-sockets.md), [copies in bulk](copying-in-bulk.md), [reports](reports.md) and the site's Lock and Sign out, and then attacked them.
It used real processes of a test build, on loopback, on a busy machine. Each trial ran once.

## What broke

**A friend could bury a report's evidence (fixed).** It took no altered client. Xan edits a post into a threat, and Ana reports it. Xan edits it nine more times, and a friend reports it after every third.
A case showed the latest eight edits of all its reports together. So the staff saw only kind words, with no sign that a version was left out, and Ana's report looked false.
The friend's earlier reports also kept her reason out of the list's three, and by reading 50 would have kept it out of the case.

The limit on edits now holds for each reporter, and reasons take turns by reporter. A larger limit would only have cost the friend more edits.
The price is that a case's size now grows with its reporters, by up to eight edits each. Fifty accounts can still hide a later reporter's reason, but not her evidence.
Test: `reports::a_friends_reports_bury_neither_the_evidence_nor_the_reason_of_another`, in the e2e suite.

**"Set it and lock" could leave the member's key unencrypted (fixed).** With notifications on while the site is closed, the service worker has a briefing with that key.
An unlocked page deletes it 300 ms after a passphrase is set. But this button reloads the page at once, and a locked page deleted nothing. So the key stayed until the next unlock.
A locked page now deletes briefings too. A tab that is closed in the moment between the two still leaves them until the site is next opened.
Test: `web/tests/locked.spec.ts`, which runs that module in Chromium with the account's state set by hand. The race itself was read, and not played on the whole site.

## Limits that were confirmed

**A move believes acknowledgements.** A front acknowledged each copy after the twentieth, and dropped it. 120 posts were moved from one relay to three. Then the old one was stopped, and a new device read the channel.

| New relays that lied | `relays set` | The read |
| --- | --- | --- |
| One | 0 | 120 posts |
| Two | 0 | 120 posts |
| All three | 0 | **16 posts, and exit code 0** |

Each liar was sent about 355 copies, and an honest relay 131. So later passes found the posts missing and sent them again, and nothing warned the owner.
A warning would catch a broken relay, but not one that lists the copies and drops them later. The threat model now has this assumption.

**One address can use the whole rate of copies.** Four connections had 21,600 forged copies a second judged and refused, where an address may publish 1,600 events.
That is the core which the relay's reference allows all copiers together. Another address copied 750 envelopes in 0.06 s meanwhile, and in 0.05 s alone.
A date 63 s back is enough for that rate, and NIP-01 subscribers get such copies live: 60 of 60, against 6 with the present date, under a burst of 10. What such a flood costs members was not measured.

## What held

| Trial | Result |
| --- | --- |
| Nine more lanes under a limit of five connections | Four were served, and a further socket was refused |
| An event in each of 30 lanes, under an address's burst of 10 | 10 were taken |
| Opening lanes with large answers and never reading | The socket was dropped, and the relay went on |
| 200 sockets with 100 random messages each: damaged copies and frames, lanes in lanes, closes, false pongs, resets | No crash, and no subscription or connection was left |
| 1.6 MB of copies over 30 lanes, under a quota of 400 KB | 269 KB were stored |
| Four communities in each of two homes, with the relay killed twice | One socket for each home, and every post was read |
| Leaving one of them, a ban in another, and then `connections apart` | The rest went on. The last gave four sockets |
| A relay that hides `lanes`, then offers it, then hides it again | Four sockets, then one or two, then four. Every post was read |
| A move killed with most copies unanswered, and given again | All 120 posts were read from the new relays alone |
| Escapes, C1 controls, returns and overrides of direction in a post, reason, note and appeal | Each was replaced. A forged line was indented |
| The queue as a member, as a reported moderator, and after a demotion | Refused, shown nothing of his own case, and refused |
| A second appeal: at once, after a refusal, and from a new device | Refused |
| A purge of the author, and then a move, read by a new admin | The evidence, the decision and the note were there |

## Only read

- Evidence: the proof's signature covers its author, text and community, and an entry is bound to its envelope's key. No hole was seen. A date of any size is shown safely.
- Sockets are shared by folder and identity, and a proxy is the whole process's. So nothing joins two identities or two proxies.
- What is on its way to a lane that has ended is charged as waste to the socket's oldest community. That can be 512 KB of its 1 MB. So three communities that hang up in bulk fetches might make it hang up on an honest relay.
- A decision's remark goes to the readers that the report names. An altered client can name all staff in a report about one of them, who could then read the remark with another altered client.
- **Sign out can wait for good (open).** It ends the workers, and then waits for the `pushes` lock. A renewal of watches that holds that lock goes on to its next community, and waits for a worker, which waits for the sign-out.
  To show it, switch notifications on with two communities, have a watcher of the first stop answering, and sign out during a renewal. Expect "Closing Folkmoot…" to stay, with nothing erased. Taking `pushes` first should cure it.
  It did: `ending.spec` holds that lock as a renewal would. A renewal now stops between communities once its tab is ending, and sign-out clears the session storage.
- Sign out leaves `raids` in the tab's session storage, with the keys that a moderator had ticked.

Not tried: an altered client's reports, a flood of reports, reports after a wipe, and a real stock relay under several communities.
