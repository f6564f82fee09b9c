# A ban is planned in one place

## The problem

The command line and the app each planned a ban. Only the command line saw it through to its rotation, had `--now`, or said that the account could still read.
So the app said "Banned kim." while she read on for 38 s. A model that tried the product as a moderator also found that a thief with a staff key could cause that wait himself, by one kick.

## The decision

`session/staff/removal.rs` plans every kick and ban, and `runtime/community/removals.rs` carries it out. The API names those who can still read, and `now` or `rotate` ends that.

| For former staff | |
| --- | --- |
| Queue a rotation with each such ban | A refused ban would still rotate, and be reported as half done. It would not cover a ban that was queued by an earlier release, or made by a bot |
| **The steward's schedule treats it as a lone removal** | One rule for every way in. The plan is urgent too, so its signer rotates if no steward has within 2 s |

"Has held a rank" and not "holds one", since the guide has a stolen key demoted first. It costs one rotation for each removal of former staff, who are few, and whom only staff can make.

## Two smaller faults

- `name#key` needed the name to match one that the device had seen. With six digits of the key or more, the name no longer matters. Four were not taken: among 40,000 members a mistyped four fit someone about half the time, and six once in 400.
- The guides advised making a steward a moderator, who cannot give roles. A third preset was considered, but presets are told apart by rank, and one that manages roles needs an admin's. The guides now advise an admin where members pick roles, and `moot steward` says when it cannot give an open role.
