# A rotation on top of a long chain held every send

**How it showed.** An independent attack on the fix for [withheld-parent](withheld-parent.md) found it. A moderator put the missing parent below a long chain, and held messages for as long as she liked.

**Cause.** The search for the past kept finding something, so it never failed, and the parent never counted as withheld.

**Fix.** After twelve passes on the gap of one signer alone, a client reads all that the signer has published at the control address. If the gap is still theirs alone a few searches later, it counts as withheld.

**Test.** `hostile::crafty_staff::a_withheld_parent_below`.

**Cost.** Each client downloads that signer's events. Two signers together can still hold sends.
