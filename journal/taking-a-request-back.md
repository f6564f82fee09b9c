# Taking back a request to join or to leave

**The problem.** Relays keep a request until a steward comes. A member who left and joined again meanwhile looked in, and was put out when staff returned. One who removed a community while waiting for approval was admitted in her absence.

| Option | Verdict |
| --- | --- |
| Keep the new wish, and act on it once the old request has been answered | It needs no new format. But she loses her role and channels, needs a live invite and has to be online, and a device that has forgotten the community can do nothing |
| Ask the relays to delete the request | A relay can keep it, and replay it |
| Let a later request of the other kind overrule it | A steward of the first release would take the leave that ended one request to join for a wish to leave after the next |
| **A request of its own, with the first option if it comes too late** | Chosen, and the only one built |

The first option applies only if the steward acted within 15 s of the retraction's saving. Without that limit, a device would bring its member back after she had left for good on another.
She is shown as leaving until more relays have the retraction than can lie, and until its second has passed, since it would end her next request too.

**An invite** had the same fault the other way round: a call that gave up left it queued, and it was made later with a link that nobody saw. Now it is cancelled if it is unsigned, and otherwise its link is returned.

**The cost.** One envelope for each change of mind, and up to 2 s for `join` after `leave`.

**Later.** A steward that got the request before the retraction [still granted it](bugs/withdrawn-request-is-granted.md).

The tests are `hostile::retractions`, `e2e::pending` and `web/tests/pending.spec.ts`.
