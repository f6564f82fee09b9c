# Beside two liars, made-up rotations make a whole read call itself incomplete (open)

**How it showed, and the likely cause.** Seed 8273 broke `prompt_read` in [the runs on the final code](../runs/under-load.md#from-seed-8200-on-the-final-code). Nothing was lost.
A banned moderator had made up four rotations. Some 100 s later one relay answered late and another sent junk, and one `moot read` exited with 4, saying that a key had been withdrawn.
It had as many messages as a whole read at the same moment, and the other commands of that time were whole. Probably the search that shows such a rotation to be unused did not end in time.

**Fix.** None has been tried.

**Test.** Only `make under-load SEEDS=8273` has shown it. A seed fixes the plan and not the timing, so it may hold when it is played again. It broke in five of eight runs, two of them on 120caf3.

**Cost.** None, since there is no fix.
