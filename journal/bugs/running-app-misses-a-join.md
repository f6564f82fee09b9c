# A running app missed what commands did in its home

**Found by** a model that tested homes, devices and upgrades from outside.

**How it showed.** A backup lacked a community that `moot join` had added. After `moot name`, a post went out under the old name (`running-app-keeps-the-old-name`).

**Cause.** The folder and the profile were read once.

**Fix.** The app reads both every second and before a backup, and the profile before each post. It waits until the other program has finished setting a community up. A backup also has communities that could not be opened.

**Test.** `homes.spec.ts`.

**Cost.** One small read for each post, and two each second.
