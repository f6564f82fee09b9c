# Drafts lay in the clear in the browser's profile

**Found by** a model that tested the static site in real browsers.

**How it showed.** With a passphrase set, a queued message was found in `Session Storage` and `Sessions`.

**Cause.** Chromium writes `sessionStorage` and the contents of text areas to its disk.

**Fix.** Drafts are encrypted under a key that derives from the identity (`state/sealed.ts`, the call `draftKey`), and the box opts out of form restoring. Bare drafts of an earlier version are taken over and removed. What the browser has already written, only the browser can overwrite.

**Test.** `site/storage.spec.ts`.

**Cost.** After a reload, a draft comes back once the account is open.
