# Members adopt a rotation late during a partition

**How it showed.** `moot-lab run --seed 3424 scenarios/overload/rift.toml` broke `adoption` at 435b7ab, on eight cores of a busy machine. Two members took 15 and 16 s to adopt a rotation that was saved at 54 s, during the partition. The other 2,191 adoptions were in time, and no other promise broke.
With seed 3501, 360 of 2,576 adoptions were late, and the slowest took 34 s. That seed passed when it was played again, on the same commit and on two earlier ones, so it depends on timing.

**Cause.** It has not been traced. Thirty members change sides 9 s before that rotation, and must then [catch up with the other side](../changing-sides.md), but the report does not say whether the late ones were among them.
It broke in two of four runs at 435b7ab and in neither of two at 120caf3. That is too few to show or to exclude that the last fixes made it worse.

**Fix.** None has been tried.

**Test.** Only that command shows it, [in some runs](../runs/overload.md).

**Cost.** None, since there is no fix.
