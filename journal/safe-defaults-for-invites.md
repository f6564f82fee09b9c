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
| Take a lock in the log first | Not built. Every member would download an event more for each admission |
| Save, read a quorum, and only then hand out keys. Whoever sees a rival takes her own back | Built first, and replaced. See below |
| Save a claim that only staff read, read a quorum, and only then sign | Chosen. Two quorums meet, so one at least sees the other |

Taking an admission back left three holes. The extra newcomer stayed in if his admitter went offline before she had looked, or might not kick. And a rotation in those seconds wrapped its key to him.
A third steward could have restored the count, but might have thrown out the one who was told that he is in. All three have one cause: the admission counted before anyone knew that there was room.

A claim makes nobody a member, so stopping at any step is safe. Among the claims that end in admissions, the one that was saved last has seen all the others, so together they fit.
The wrong guess had been that a lock needs a timeout. With one, an admission that is signed and then held up for longer passes the limit again. A claim names its applicants instead, and never lapses.
Whoever comes next may admit the same applicant, since that is one use however many sign it.
Claims first named applicants by 8 bytes of their keys, so 2³² tries gave two accounts one place. They now use a whole hash, and are archived so that refills copy them.

If both simply gave way, nobody would get in. So of two approvals the one with the lower name waits for the other's release, and stewards try again after a random wait.
It costs the same two round trips as before, and one envelope of under 1 KB for each batch. A steward reads the last two minutes' claims for each batch, and all of an invite's once in each run. Invites with no limit pay nothing.

The tests are `hostile::invites::nor_*` and `a_place_that_a_vanished_steward`. They stop either rival or both, or rotate, at ten moments. With admissions taken back, both applicants were admitted.

**What is left.** A place stays taken if its claimant vanishes and its applicant gives up. If two rivals for the last place both vanish, neither applicant can have it. Staff then make a new invite.

## Other invites that the banned may have

Holding only the invite that a banned member came by left every other link that he had seen in the chat. Now a standing ban of a former member holds every earlier invite with a limit.

- Offering to close them is no safe default.
- Signing edits beside the ban needs the invites permission, misses unseen invites, and outlasts a pardon.
- Withholding history from all who join after a ban punishes every newcomer, costs a rotation for each batch of them, and still lets him read on.

It costs no event and no request. The fold keeps one set of such bans, and an invite's check is one difference of sets. The price is more approvals where bans are frequent, so `moot reopen` lifts it.
A public invite, or a later link that someone hands him, still lets him in: his request is then just a stranger's.
