# Two members adopted a rotation late during a partition

**How it showed.** `moot-lab run --seed 3424 scenarios/overload/rift.toml` broke `adoption` at 435b7ab, on eight cores of a busy machine. Two members took 15 and 16 s to adopt a rotation that was saved at 54 s, during the partition. The other 2,191 adoptions were in time, and no other promise broke.

**Cause.** It has not been traced. Thirty members change sides 9 s before that rotation, and must then [catch up with the other side](changing-sides.md), but the report does not say whether these two were among them.

**Fix.** None has been tried.

**Test.** None. It has shown in [one run](../results/overload.md).

**Cost.** None, since there is no fix.
