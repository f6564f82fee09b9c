# Four seeds of the simulator

| Seed | How it showed, and why | Fix | Test | Cost |
| --- | --- | --- | --- | --- |
| 7495 | A banned account had been let back in. Its queued messages were refused as banned as soon as a quorum had answered, a moment before a slower relay showed the grant | A message is refused by the log only once the slower relays have had their time, as for sending | `hostile::pardons::a_message_is_not_refused` | Just after a start, a refusal can come up to 2 s later, or once a gap has closed |
| 31049 | The primary discarded every key. Each rotation began a search for its key, searches went before the fetch of keys that others had announced, and so each key came just after the next rotation | That fetch takes turns with searches | `races::a_member_keeps_up_with_quick_rotations` | None that we know of |
| 42004037 | A member who reconnected searched for a withheld parent. Each pass met new events, took them for progress, and was followed by another, up to twelve | Events that were signed since the gap opened are no progress | `hostile::obstruction::the_withheld_parent_of_a_banned` | None that we know of |
| 31109 | The checker was wrong. Three liars acknowledged a grant and discarded it, and its signer's disk was restored. Nobody could know of it, but the checker counted it | An unsaved event that only unreliable relays acknowledged, and that no client holds, dies with its signer's disk | `races::a_grant_that_only_liars_took` | None |
