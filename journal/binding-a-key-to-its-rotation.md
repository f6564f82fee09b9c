# Binding a key to its rotation

**The problem.** An independent review showed that any member could get any earlier epoch's key from a steward. A readmitted
account read what was said during its ban, and a newcomer whose invite withheld history read the history.

A rotation's header commits to the epoch's *text key*, and names the signer in that commitment so that a copied header opens
nothing. But links give every member every earlier text key. So a member could copy an old header, compute the commitment for a
throwaway key, sign the copy with that key, and ask for "its" key. The steward opened the copy through the old rotation's
pieces, found that the commitment matched, judged the request by the copy's audience, and delivered the old secret.

We had a test of copied headers. It copied them unchanged, so it showed only that the attacker we had imagined failed.

## The options

None was measured: they differ by 16 bytes and one hash for each rotation.

| | |
| --- | --- |
| Open no rotation that is void | Not enough alone. A moderator's copy counts. A test of that, with a moderator whose invite withheld history, read the history |
| Derive the epoch's secret from the top cohort's, with the signer and the scope | Not built. It needs no extra bytes, and was our first choice. But the checker's attacker and that of the secrecy tests both take the top cohort's secret for the epoch's. We would have had to change them together with the code that they judge, and a slip would have made them pass without testing anything |
| Split the 32 bytes of the commitment between the text key and the secret | Not built. A rotator could then find two keys with one commitment in 2^64 hashes |
| **Add a 16-byte proof, keyed by the secret, of the signer and the scope** | Chosen. A header grows from 162 to 178 bytes |

The proof does not name the rotation's parents. Only its own signer could use it again under other parents, and a signer knows
the secret anyway.

## The second check

A keyring also refuses the secret of a rotation that was void from the start. The check is in the keyring, and not in the
steward, so it covers wraps and deliveries alike, and a steward has nothing to hand over.

The obvious test was the verdict that the client already used to pick rivals: void only because the term has ended or the grant
is void. Anyone can meet that, by signing a void grant to themselves and rotating under it. So the test is whether the rotation
is authorised now, or was in the fold of its own past. An honest rotation that raced its signer's demotion passes, as it must,
since members may have sent under it.

## What else we looked at

By reading, we followed everything else that a steward passes on: the door's secret in a grant, text keys in links, the address
secret, and reused cohorts. We found no second way in.

## A side effect

Longer headers changed every event id, and so what each simulator seed plays. Seed 60 with an insider then broke the promise
that bans are batched. The fault was old. A member who could not find an event that the insider had withheld told the stewards
that it was stuck, and a steward brought the next rotation forward, which could not help. Stewards now do that only if they hold
one of the events named, or none is named.
