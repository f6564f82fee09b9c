# Five limits that the threat model only described

| What happened | Fix | Test | Cost |
| --- | --- | --- | --- |
| If two seniors ended one term at once, an account whose admission turned out void read on until a steward rotated | Messages wait while the current key has such a holder | `hostile::obstruction::nothing_is_sent_under` | They wait for a steward |
| A demoted rotator's cohorts were replaced only 128 to a rotation, so a leak that they had planted lasted | The next rotation replaces them all | `cargo test -p folkmoot-protocol --test keys demoted_makers` | If they made most cohorts, that rotation takes as long as one after their ban, and messages wait for it |
| A rotator who kept withholding the keys held messages for as long as they liked | A senior's steward demotes whoever signs three rotations in ten minutes that it cannot open within 10 s | `hostile::obstruction::it_demotes_a_rotator` | A steward demotes unasked. It needs a senior online |
| A removed account could leave 16 MiB of waiting events, which slowed each client until it restarted | Beyond 256, a client drops those that no sitting staff signed or cite | `hostile::obstruction::the_waiting_events` | The client then asks only for the staff's envelopes |
| The holder of an expired invite could fill its approval queue for ever | A steward ignores a request that reaches it over a day after the expiry. After a week every request by that invite lapses | `hostile::churn::an_invite_that_expired` | An applicant whom nobody answered in that week needs a new invite |
