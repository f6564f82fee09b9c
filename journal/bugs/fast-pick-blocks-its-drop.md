# A pick under a fast clock blocks its drop (open)

**Who found it.** A model that tested roles under wrong clocks, on real processes.

**How it shows.** She picks a role offline, with a clock that is 200 s fast. The clock is set right, and the pick is granted. `moot role drop` then exits with 3 beside a running steward, and she keeps the role.

**Cause.** The pick goes out with its fast date. A steward goes by a member's latest request about a role, and so discards a drop that is dated before it. Only the process that sent the pick dates a drop after it.

**Not tried.** Dating a drop after the pick that its admission [names](queued-drop-is-never-answered.md#the-log-now-says-what-an-admission-answers).

**Test.** `hostile::wishes::fast_pick_blocks_its_drop` is expected to fail.
