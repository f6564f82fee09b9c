# A post by someone whose admission is void kept members catching up

Found by a model that tested changes of owner from outside.

**How it showed.** A thief's steward admitted Gus, who mentioned Xen. After `owner take`, each `moot dms` of Xen's waited 15 s and exited with 4, for good, and his app was catching up for ten minutes.

**Cause.** The message waited for its author's admission, and [whatever holds the stored marks held the backlog](void-ban-keeps-catching-up.md). Only a process that runs for ten minutes gives such a message up.
Any member could do the same with a made-up account.

**Fix.** Such a message holds the backlog only if it names a control event that the reader lacks, and then for 10 s. Pages ignored it already. The marks still wait, since the author may be admitted again.

**Test.** `hostile::catching_up::nor_does_a_post_by_someone_whose_admission_is_void`.

**Cost.** None.
