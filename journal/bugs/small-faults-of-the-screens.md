# Small faults of the app's screens

**Found by** models that tried the app as a user would. No fix has a cost.

| Bug | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| `closing-a-tab-moves-the-reader` | Each new link to the client jumped to the newest post | A reader who is elsewhere stays there | `site/tabs.spec.ts` |
| `thread-loses-the-place` | Back from a thread led to the channel's end | It leads to the thread's root | `edges.spec.ts` |
| `reload-returns-to-a-link` | The address kept naming a post after a jump to the newest | The jump clears it | `unseen.spec.ts` |
| `click-is-lost-after-an-error` | A field's error went as it lost the focus, which moved the button | It goes as soon as the field is valid. Keeping the focus in the field was tried, but a number field commits on losing it | `edges.spec.ts` |
| `undo-vanishes-after-a-demotion` | The profile offered an undo only for present staff | It does for anyone with an entry in the log | `edges.spec.ts` |
| `blank-channel-name` | Spaces became a dash | Leading ones are dropped | `edges.spec.ts` |
| `restore-asks-for-a-backup` | Restoring did not count as having one | It does | None |
| `restore-turns-on-the-lock` | The form did not say that the passphrase stays | It does | None |
| `readmitted-see-no-note` | An open tab did not read its page again on return, and the undo did not say that the posts of the absence stay closed | Both do | `hostile::undoing`, for the words of the undo |
