# Removing an unreachable community unlisted it for good

**Found by** a model that tested homes, devices and upgrades from outside.

**How it showed.** A backup then restored one of two communities, though another device was a member of both.

**Cause.** An unknown membership was taken for being out, and no device could overrule the entry.

**Fix.** Only the log can say that she is out. A device that stays a caught-up member for 10 s lists it again, which also heals old lists.

**Test.** `homes.spec.ts`.

**Cost.** None.
