# A queued file's name lay bare in the browser's profile

**Found by** a model that tested the clients from outside.

**How it showed.** Under a passphrase, Chromium's session files held the name, though not the contents or the caption.

**Cause.** By reading, the file picker's input kept it, and a browser saves what forms hold.

**Fix.** The input is emptied once its files are attached.

**Test.** `files.spec.ts` checks the input, and not the profile.

**Cost.** None.
