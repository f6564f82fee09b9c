# A pick under a fast clock blocked its drop

**Who found it.** A model that tested roles under wrong clocks, on real processes.

**How it shows.** She picks a role offline, with a clock that is 200 s fast. The clock is set right, and the pick is granted. `moot role drop` then exits with 3 beside a running steward, and she keeps the role.

**Cause.** The pick goes out with its fast date. A steward goes by a member's latest request about a role, and so discards a drop that is dated before it. Only the process that sent the pick dates a drop after it.

**Fix.** The admission [names the pick's date](queued-drop-is-never-answered.md#the-log-now-says-what-an-admission-answers). Every device dates a drop after that.

**Failed attempt.** Dating a repeated pick after it too gave that pick and the next drop one date, and a pick wins a tie.

**Cost.** Until the fast date has come, the drop is itself dated ahead. If she picks the role again on another device before a steward has answered, the drop wins. An admission by staff on 0fc936e names no date.

**Tests.** `hostile::wishes::fast_pick_blocks_its_drop` and `after_a_fast_pick_the_last_wish_still_counts`.
