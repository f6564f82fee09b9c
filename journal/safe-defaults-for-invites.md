# Safe defaults for invites

**The problem.** Independent reviews found four faults on default settings. A banned moderator came back through her own invite in
1.4 s. Lifting a lockdown admitted every raider who had asked meanwhile. A request made while no staff were online failed if its
invite expired before one returned. And one invite admitted 20,000 accounts in 13 s.

## Revoking a removed member's invites

The remover could sign a revocation beside the ban. But that needs the invites permission, which not everyone who may ban has, and
it misses any invite that the remover has not seen. So clients work it out from the log instead: an invite is revoked if its maker
has a kick or a ban that is not in its past. Lifting the ban does not bring it back. Leaving or being demoted revokes nothing, so a
community's main link does not stop working because a moderator stepped down.

The maker is whoever first set the invite's expiry, and not whoever set it last. Otherwise undoing a moderator's later edit would
make the invite the undoer's, and revive it.

The invite that an account came by is usually shared with innocent people, so a single ban only offers to revoke it, and [has its newcomers wait for approval](bugs/invite-outlives-ban.md). The raid tools
revoke it unless told not to, and do so before the ban.

## Lockdowns and expiry

A request's date is the requester's claim, so it is used only to send a request to the approval queue, never to admit one.

- A request dated before the lifting of a lockdown needs approval. That holds for a steward who was offline throughout. A steward
  who received it during the lockdown holds it whatever its date.
- A request dated before its invite expired needs approval, and staff are shown that the invite has expired.

We considered having a request name the event that lifted the lockdown, which nobody can know beforehand and which needs no clock.
But a newcomer asks before it has read the log, and a raider with its own software can simply ask again afterwards under either rule.
Revoking the invite is what stops that raider.

Opening the same link twice used to date the request afresh, which would have turned a request that was in time into a late one. It
now keeps its date, unless it was declined.

The price is that the holder of an expired invite can backdate requests into the queue. So the app now offers to revoke expired invites.

## A limit on uses

A new invite admits 100 people unless told otherwise. The number is a judgement, not a measurement. In the test, 210 accounts ask by one
default invite: all were admitted before, and 100 are now.

Approvals used to pass that limit: three applicants gave "3 of 1 use". Admitting the first to ask would let a claimed date decide, so the client refuses the whole approval, and staff choose.

Two of the staff could still pass it together, by approving within a round trip of each other. Each has then signed an admission that counts.

| Option | Verdict |
| --- | --- |
| The fold voids the surplus | Not built. It changes the verdicts on stored logs, and the keys have gone out by then |
| Any steward kicks the surplus, chosen by id | Not built. The loser may have had all history before anyone saw the winner. It would also throw out those whom release 0.1.0 let in past a limit |
| Take a lock in the log first | Not built. It adds an event to each admission, and needs a timeout |
| Save, read a quorum, and only then hand out keys. Whoever sees a rival takes her own back | Chosen. Two quorums meet, so one at least sees the other |

If both simply gave way, nobody would get in. So the one with the lower id first waits 5 s for the other's kick. A newcomer by an invite with a limit now gets the keys two round trips later.
The test is `hostile::invites::nor_do_two_approvals`.

**What is left.** Only the admitter knows that her newcomer has no keys yet. If she goes offline before she has looked, or may not kick, he stays. A third steward could restore the count, but might throw out the one who was told that he is in.
A rotation in those seconds wraps its key to the whole roster, and cannot wait for every admission that its signer has not heard of.

## Other invites that the banned may have

Holding only the invite that a banned member came by left every other link that he had seen in the chat. Now a standing ban of a former member holds every earlier invite with a limit.

- Offering to close them is no safe default.
- Signing edits beside the ban needs the invites permission, misses unseen invites, and outlasts a pardon.
- Withholding history from all who join after a ban punishes every newcomer, costs a rotation for each batch of them, and still lets him read on.

It costs no event and no request. The fold keeps one set of such bans, and an invite's check is one difference of sets. The price is more approvals where bans are frequent, so `moot reopen` lifts it.
A public invite, or a later link that someone hands him, still lets him in: his request is then just a stranger's.
