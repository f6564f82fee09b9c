# A name on a post that this device had not read

**How it showed.** An impostor posted under a member's name. An admin heard of it, and ran `moot ban` of that name on a device that had never fetched the post. The innocent member was banned.

**Cause.** A member's present name travels only on their posts, so a device knows only the names on those that it has fetched.

**Fix.** Before it acts on a name alone, `Community::resolve` reads every channel that the member is in. Then the clash shows, and the name is refused with the choices.
It reads at most 16 channels and 1,000 posts in each, for at most 15 s. If there is more, it refuses the name and asks for `name#key`, so burying the post does not help.
A key, or a name with the start of one, reads nothing and waits for nothing. The app and the local API go by keys.

**Still open.** While the relays are out of reach or the client is still catching up or lacks the key, the command goes by what the disk has. It warns if the relays are out of reach, and is queued.
Checking the name when the ban is finally signed is no cure: its target could then make it lapse, by having another account post under his name with an earlier date.
Refusing every name while offline would close it. That has not been done, since a moderator could then not queue a ban by name, and many tests rely on that.
A post in a private channel that the member is not in, or that a read cannot get because relays are down, is not seen either.

**Tests.** `disk/namesake_on_an_unread_post`, `disk/namesake_under_a_flood` and `disk/namesake_while_a_rotation_is_due`. `disk/namesake_unread_while_offline` is expected to fail.

**Cost.** A staff command that is given a name alone first reads each channel, which usually takes a fraction of a second and up to 15 s among hostile relays.
In a community with more than 16 channels, or over 1,000 posts in one, staff must always add the start of the key, which `read` prints.
