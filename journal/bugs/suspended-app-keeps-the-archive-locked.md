# An app that was suspended could keep the archive locked

**Found by** CI, once in three runs. No release had it.

**How it showed.** After Ctrl-Z on `moot app`, `moot send` failed with "another program has kept these files locked". With 80 copies of the test at once, that was 6 to 9% of runs, and none of 300 on 7224acf9.

**Cause.** Closing the last connection to `messages.db` locks it for a moment. Since the app [rests](../an-app-at-rest.md), the task that closes an idle reader woke just as the community closed, and took a handle.
If that was the last, the archive was closed on that task's thread, after the home had been given up, and the process stopped in the middle.

**What failed.** Closing the reader in `Ownership::give_up` left 20 failures in 300, probably because the community has closed by then and is no longer listed.

**Fix.** That task takes no handle until a second after the closing. None of 300 runs fails. Nothing yet makes giving up wait for the last handle, which would rule the whole kind out.

**Test.** `e2e::one_owner::a_suspended_app_gives_the_home_up_and_comes_back_at_its_link`, which shows it only now and then.
