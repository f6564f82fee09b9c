# A tab said that the app had stopped, while it was running

**How it showed.** A tab lost its connection, and its next one was not answered within 2 s. It [left the app's port](open-tab-gives-the-passphrase.md), said that Folkmoot had stopped, and told the member to start it again.

**Cause.** A tab cannot tell a slow app from one that has stopped and whose port someone else holds. It must leave in both cases, but it claimed to know which it was.

**Fix.** It says that it has lost touch, and what to do in each case. The link of an app that is still running works again.

**Test.** "a tab that leaves an app which was only slow…" in `web/tests/untrue.spec.ts`.

**Cost.** None.
