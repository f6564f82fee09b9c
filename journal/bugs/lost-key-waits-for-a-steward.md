# After a restore, a member who missed a rotation cannot send (open)

Found by the model that fixed [the owner's vouching](owner-vouches-before-her-log-is-back.md).

**How it shows.** Every relay is restored from before a rotation. The owner puts her log back and leaves. A member who missed that rotation waits until she and a steward are online together.

**Cause.** The log comes back from a disk, but pieces are kept only on relays. A steward who has the key sees nothing wrong.

**A fix that was undone.** In 9fa03f8f a steward rotated once a majority of witnesses had denied a piece of the current epoch. That ended the stall. But a model that tried to break it found a leak (`lost-key-rotation-buries-a-ban`).
A device of the owner's that had missed a ban rotated for its lost pieces, with the banned account in the audience. A member had passed the ban's rotation on without its past, which held everyone's sends, but a senior's later rotation ends such a hold.
So the banned account read new posts. Not rotating while a rotation waits is no cure, since the steward may come before that member. A stall is better, so we took it out.

**Left to try.** Put the same key back, and make no new one. A steward could keep the pieces on her disk, which is 34 MB among 40,000 members, or deliver the key to every member's inbox.

**Test.** `hostile::restored_relays::a_restored_relay_gets_the_ban_and_its_key` is expected to fail. `a_stale_steward_does_not_bury_a_ban` guards against the leak.
With 9fa03f8f put back it fails, even now that [members give back the ban](restore-loses-two-bans.md): the steward can still come first.
