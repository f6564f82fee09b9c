# Attacks on the fixes for removal, again

An independent review attacked the later fixes: approval after a ban, pardons by a used-up invite, buried removals, keeping the line for a ban of staff, and automatic demotion. It used only the virtual clock.

**What broke.**

- [A false mark of a pack](bugs/false-marks.md) hid a buried ban, or slowed every start, even after its signer was banned. That is fixed for former staff, and for dates far ahead.
- [Sitting staff can still slow every start](bugs/false-dates-slow-every-start.md).
- [A spare account that had joined and left](bugs/spare-account-outlives-ban.md) came back without approval. That is fixed.

**What held.**

- A moderator who kept signing rotations without keys was demoted within 14 s, on both kinds of relay, with one or three silent, three down, or three 7 s late.
- One who withheld parents, dated 0, 14 or 24 s or years ahead, was demoted within 51 s, also with three relays silent or late. Sends then worked.
- A ban of a moderator who fed the log took effect within 21 s behind a queued rotation, approval, refusal, edit or addition to a channel. Keeping the line caused no deadlock.
- An owner on a slow line, whose demotion had waited 17 s, learned of a ban and a request to join that came meanwhile. She then sent under no stale key, and the newcomer got in.
- A used-up invite let the pardoned back, but neither the banned nor a stranger. Someone who had been kicked as well needed approval.
- Silent, late or stopped relays added no more to a start with the search for buried removals than without it.

**Seen, and left.**

- A moderator can make any limited invite need approval, by admitting and banning a made-up account. It stays so after she is banned.
- On stock relays with 3 to 4.5 s of lag, a demotion just after a start took 37 to 111 s, and an edit 18 to 58 s. With 5 s of lag neither was done in 300 s. We did not check whether that is new.

**Not attacked.** The longer waits for primaries were only read, and so was the change for false write proofs on stock relays.
