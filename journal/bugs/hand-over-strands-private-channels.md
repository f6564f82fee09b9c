# A hand-over left private channels with nobody to pass on their keys

**Found by.** A model that used the app in a browser.

**How it showed.** The founder was the only staff in a private channel. The heir added herself, and got neither its name nor its history.

**Cause.** Only staff deliver keys, and the founder can have no rank afterwards.

**Fix.** A hand-over first adds the heir to such channels and roles, and is signed once her keys have been sent and the owner's queued work is saved. The dialog and the command's help say so.

**Test.** `hostile::newcomers::a_hand_over_strands_no_private_channel`.

**Cost.** The heir can read those channels without adding herself. She stays in them if the hand-over is then interrupted.
