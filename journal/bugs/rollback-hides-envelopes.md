# Going back one release hid envelopes

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** An upgraded folder with no events was served by the release before. After the next upgrade, lists had none of its 20 envelopes.

**Cause.** The byte that keeps older releases out was written only with an event.

**Fix.** It is written with the format's number. The upgrade to format 3 also moves any envelopes that were left behind in this way.

**Test.** `a_rollback_hides_no_envelopes`, in `store/upgrade.rs`.

**Cost.** That upgrade reads each event that is no envelope once.
