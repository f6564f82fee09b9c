# A thousand pardons at once need more than eight cores (open)

**How it shows.** `make overload ONLY=pardon-at-once` broke `adoption` for one member, at 12.6 s, in one of three of [the runs](../runs/overload.md#tracing-the-missed-deadlines) on eight cores.

**Cause.** Too little processor time. All eight cores were busy for 48 s while the thousand came back, and each steward's thread got about a ninth of one. No function had over 3.3% of the profile.
On 32 idle cores, that seed and two more kept every promise. The slowest adoption took 0.5 s, and readmissions 7 s.

**Nothing is lost.** On four cores two adoptions were late, by up to 22 s. Every message was delivered, and all members agreed at the end.

**Test.** The scenario is listed in `scripts/open-scenarios.txt`. It depends on the machine, so it is not in `make test`.
