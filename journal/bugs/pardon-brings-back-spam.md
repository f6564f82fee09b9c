# A pardon brought purged spam back, and a purge took its victim's evidence

Found by a model that used the app and the command line as a new user would.

**How it showed.** After `moot unban`, all 200 links of a purged account were back, with no warning. And a purge emptied the conversation in which its target had sent a threat.

**Cause.** A purge was only a property of a ban that stands, and it applied to every message of its target.

| Option for the pardon | Verdict |
| --- | --- |
| Let every purge outlast its ban | Stored logs would read differently, and every earlier `undo` of a rogue's purge would hide those posts again |
| Remove each post by its id | The pardoner may not have them all |
| **An edit before the unban, which says until when the posts stay hidden** | Chosen. It hides nothing of an account that was never purged, or from after its return, so it gives a pardoner no new power |

A community that has not [switched its format](../one-switch-of-format.md) cannot have that edit, so there the pardon is refused unless staff ask for the posts. A grant or a reissue that would lift a purge is refused. Undoing a purge also ends what a pardon kept of it.
At first only `staff::pardon` planned that edit, so a bare `StaffCommand::Unban` brought the posts back. Now the client adds it when it signs, and `StaffCommand::Restore` leaves it out.

Staff now hide nothing in a direct conversation. So a purged raider's requests stay listed until their recipients close them.

**Tests.** `hostile::purges` and `e2e::pardons`.

A story written before this, such as `messages/undone-purge-stays-out-of-exports`, expects a plain `unban` to bring the posts back. It needs `--restore-posts` to be played.
