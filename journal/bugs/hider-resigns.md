# A moderator hid the past of a ban and then resigned

**How it showed.** An independent attack on the fix for [hidden-past](hidden-past.md) found it. Returners gave up on the ban's rotation, and sent under a key that the banned account held.

**Cause.** A member went on waiting for a rotation only while an event by other sitting staff waited below it. One who had resigned no longer counted.

**Fix.** Events by former staff count too.

**Test.** `hostile::crafty_staff::a_moderator_who_hides`.

**Cost.** Sitting staff with a former colleague's key can hold sends until a senior demotes them.
