# A name on a post that this device had not read

**How it showed.** An impostor posted under a member's name. An admin heard of it, and ran `moot ban` of that name on a device that had never fetched the post. The innocent member was banned.

**Cause.** A member's present name travels only on their posts, so a device knows only the names on those that it has fetched.

**Fix.** Before it acts on a name alone, `Community::resolve` reads every channel that the member is in. Then the clash shows, and the name is refused with the choices.
It reads at most 16 channels and 1,000 posts in each, for at most 15 s. If there is more, it refuses the name and asks for `name#key`, so burying the post does not help.
A key, or a name with the start of one, reads nothing and waits for nothing. The app and the local API go by keys.

At first it went by the disk while the client was offline or catching up, and accepted a read that three relays had not answered. Now any read that may lack a saved post refuses the name.
Checking the name when the ban is finally signed was rejected: its target could then make it lapse, by having another account post under his name with an earlier date.
A post that the member may not read, as in a private channel that she is not in, cannot be seen by any check.

**Tests.** `disk/namesake_on_an_unread_post`, `disk/namesake_under_a_flood`, `disk/namesake_while_a_rotation_is_due`, `disk/namesake_unread_while_offline` and `e2e::names::a_name_that_cannot_be_checked…`.

**Cost.** A staff command that is given a name alone first reads each channel, which usually takes a fraction of a second and up to 15 s among hostile relays.
Staff must add the start of the key, which `read` and the refusal print, while they are offline or three relays are, and always in a community with more than 16 channels or over 1,000 posts in one.
Tests that give a staff command under such a fault now give the key.
