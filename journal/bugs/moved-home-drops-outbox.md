# `chown -R` gave up a home's queued work

**Found by** a model that read the documents for limits that stood in for fixes.

**How it showed.** The work was listed as given up.

**Cause.** A copy is noticed by a file's change time, which `chown` and `chmod` move too.

**Fix.** The origin also notes that file's time of birth, owner and mode. The same file under another owner or mode is no copy. Withdrawn work is as safe as before, since a withdrawal replaces the file.

**Test.** `Fate::Shared` in `runtime/tests/queued_work.rs`.

**Cost.** None.

**What was left.** A move to another disk cannot be told from a copy, which must do none of its work. Nor can a `chown` that changes nothing be told from a restore in place.
That the old folder has gone is no sign either: it has also gone when a backup is restored after the loss of a disk, and that backup may hold work that was since cancelled. So no fix was tried. The expected failure is `a_moved_home_keeps_its_outbox`.

**Closed** by [one queue](../one-queue.md). A copied or moved home holds its work, and `moot outbox --resume` sends it. The test is a plain assertion.
