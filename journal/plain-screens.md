# Plain screens

**The problem.** A model that tried the app as a newcomer from Discord met hex beside every name, counts of relays and talk of keys. Yet an account that took the owner's name got no warning.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When is a tag shown? | When the name looks like another present member's, by the filters' table of lookalikes. The roster keeps an index, and a post is judged by the name that it carries | Comparing the names on screen, which misses an impostor whose victim is silent |
| What marks an impostor? | "Not staff", which is true even of someone who shares a name by chance | "Impostor" |
| How does Lock reach every tab? | Each worker shares one Web Lock and closes itself when told. The tab that locks waits for that lock | Reloading each tab: a new worker would inherit the key from one that had yet to end |
| How does a member leave a private channel? | As she gives up a role, with the channel's id in the request. Queueing, repeats and replays were solved there | A new kind of request |
| Does an invite's page link a device? | No, it says how to do that safely. Its host is the choice of whoever made the link | A form with a warning, which was built first. It would have taught members to give their key to such a page |
| What does a first search fetch? | About 100 messages of each of 50 channels, unasked. The rest comes on request, in rounds over all channels, newest first | Everything unasked, which stores 211 MB for 200,000 messages. Or one channel after another, as before, so that most channels' recent hits came last |

**A mistake.** Accounts whose names cannot be read all looked alike, so a recovery's preview flagged them as imitating staff. An existing test showed it.

**Limits.** A post that is already on screen gains no tag when a namesake appears, though the namesake's posts have one. The name of someone who has left can be taken without a tag.
A device that has stored many messages and never searched still builds its whole index before the first hit.

## Lock and sign out in `moot app`

`moot app` never takes a passphrase in its page, since [another user can serve a false one](a-squatter-on-the-apps-port.md). So Lock ends the program, which also takes the key out of memory.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How do tabs learn of it? | An `account` event, after which they leave for a page in the browser's memory | The end of the connection alone: that page shows the member's unsent drafts |
| What of a second app on the home? | Both end. The owner waits until the other has been told its ending | Ending one: the other would take the home over, still unlocked |
| Sign out | Steps in the guide | Deleting the home from the page. A steward or a bot may have it open and holds the key, so the deletion could stop halfway |
