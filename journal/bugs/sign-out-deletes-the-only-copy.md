# Sign out deleted the only copy of an account unasked

Found by a model that used the site as a new member would.

**How it showed.** With no backup, she linked a second device, and signed out there from the lock screen. On the first, Sign out gave no warning, and one press destroyed the account.

**Cause.** The dialog trusted the count of other devices. One that is locked, offline or lost cannot correct that count.

**Fix.** It asks whenever there is no backup. The reminder to make one still rests on the count.

**Test.** "signing out asks first if there is no backup, though another device once had the account".

**Cost.** One more tick for a member who has two devices and no backup.
