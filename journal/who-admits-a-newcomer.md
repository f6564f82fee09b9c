# Only someone who may rotate admits a newcomer who needs a new key

## The problem

A returner, or a newcomer without history, can read nothing until the next rotation. A greeter may admit and not rotate. So senders waited 15 s for a rotation, and then went on without her. No length was right: a longer wait let a greeter stop the community.

## The options

| Option | Why, or why not |
| --- | --- |
| Publish the admission and its rotation in one pack | It would end the wait altogether. But an event is saved, shown and passed on by its own envelope, so the signer and every check of a relay would need a second form |
| Publish the rotation first | If its signer stops in between, everyone holds a rotation whose past nobody has |
| Record the greeter's approval in the log | It would outlast her device, and show in the audit log. It needs the switch of format, which older communities may not have made |
| **The greeter asks a steward** | One new kind of request. She signs nothing, and her command stays queued until the applicant is in |

So an honest admission that needs a key is now always by someone who owes the rotation, and it is kept back for up to 3 s to go out with that. A sender who has it alone waits for the rotation with no limit, as after a demotion. Its signer could hold sends that way before. A greeter's admission holds nothing.

`keys/newcomer_hold.rs` (64 lines) and its timer went.

## Limits

- The audit log names the steward who admitted, and not the greeter who approved.
- The steward needs both permissions. A greeter is refused if none such is online.
- If the signer stops between publishing the two, public chat waits until anyone who may rotate is online.
- An earlier program's greeter still signs such admissions, and that newcomer misses what is said until the next rotation.
