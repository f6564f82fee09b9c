# The checks after the bug fixes

## 02687947

All were of a release build, on one machine with 32 AMD EPYC cores. All but the last ran beside each other and the whole test suite. **They were not clean.**

| What | Result |
| --- | --- |
| The outside checker's record, seeds 2840 to 2869 | 29 of 30 held. In 2860, a page of a followed channel in the app lacked a post that had been saved 1.6 s before. The app asks no relay for such a page, which is the likely cause |
| A wider checker by another model, with delay, seeds 3500 to 3514 | 10 of 15 held. Five had the look of [`beaten-post-keeps-its-lost-turn`](../bugs/beaten-post-keeps-its-lost-turn.md) or [`resent-post-follows-its-answer`](../bugs/resent-post-follows-its-answer.md). In 3509 the owner's count of actions also fell from 46 to 45, which was not traced |
| 2,004 seeds of the simulator, from 83000000, 83001000 and so on | 2,002 passed. With `--scarce --compound --insider`, a member was never shown one saved message in 83000134, and one never finished fetching history in 83000214. Neither was traced |
| The 173 stories of the bugs found in 0fc936e | 172 held. One could not be played, since its cluster timed out as it started. It held on the idle machine |
| The whole of `tidewater`, on idle cores | [Every promise and limit was kept](speed.md#what-all-the-fixes-after-0fc936e-cost) |

`make under-load`, `make faults` and the stories' controls were not played on this build.

## 1f35256b

All were of a release build, on one machine with 32 AMD EPYC cores. No run was repeated. **They were not clean, and most failures were not traced to a cause.**

| What | Result |
| --- | --- |
| A record of requests and answers under faults, by an outside checker that held on 20 of 59 seeds at 0fc936e | Seeds 2800 to 2830 all held |
| A wider checker, by a model that wrote none of the product: also slow mode, full disks, clock steps and the loss of all relays | 17 of the 30 seeds from 2900 held |
| `make under-load SEEDS=15000..15060` | 44 held, 12 broke a promise, and 4 timed out without a verdict |
| 2,004 seeds of the simulator, 334 with each set of flags from 82000000, 82001000 and so on | 2,000 passed |
| [`steady` and `audience-5000`](speed.md#what-all-the-fixes-after-0fc936e-cost) in turns with 0fc936e | Spoiled by a busy host |
| The whole of `tidewater` | No result: it was stopped at a time limit, on a busy host |

### The wider checker

| Seeds | What broke | Cause |
| --- | --- | --- |
| 2900, 2905, 2907 to 2910, 2914, 2922, 2925, 2928 | Two posts are listed in one interval of slow mode | It has the look of [`beaten-post-keeps-its-lost-turn`](../bugs/beaten-post-keeps-its-lost-turn.md) |
| 2907, 2925, 2927 | After all relays lost their data, reads exited with 0 without lost posts | It has the look of [`post-at-risk-passes-for-a-refill`](../bugs/post-at-risk-passes-for-a-refill.md) |
| 2914 | After such a loss, whole reads differed between devices | Not traced |
| 2915 | A post that was sent twice was listed out of order, and a count of unread mentions was 2 for 3 | The first is [known](../bugs/resent-post-follows-its-answer.md). The second is not traced |
| 2926 | A rotation that relays had acknowledged was in no final log, and a newcomer's reads exited with 4 for want of a key | Not traced |

### Under load

The wider checker ran beside it, and the load average passed 200. In 42 runs the machine was too busy to judge deadlines for part of the time.

| Seeds | What broke |
| --- | --- |
| 15006 | `no_rollback`: a member's log lacked five events that it had shown 22 s before |
| 15028 | `restrictions_hold`: under a small quorum, two followers were shown an altered client's post 6 and 8 s after a lockdown |
| 15005, 15045 | `recovery`: after a theft and a wipe of all relays, new devices' reads of a private channel were incomplete for want of a key |
| 15016, 15023, 15031 | `move_completes`, each starved for over 160 s. 15016 also broke `prompt_read` |
| 15013, 15020, 15046 | `prompt_read` |
| 15002 | `refill_of_old_relay` |
| 15038 | `no_hang`: a read took 21 s |
| 15012, 15021, 15044, 15048 | Timed out |

### The simulator

| Seed and flags | What happened | At 31a6ec72 |
| --- | --- | --- |
| 82003032, `--compound` | [A follower missed what only liars had saved](../bugs/follower-misses-what-liars-saved.md) | Fails |
| 82000092 and 82000200, `--scarce --compound --insider` | History was still coming after 20 s, on lines of 500 kbit/s, [as before](../bugs/slow-stock-relays-miss-deadlines.md) | Only the second fails |
| 82002069, `--scarce` | A client that takes 5 ms for a frame did nothing for 20 s beside a flooding relay, and adopted a key after 18 s. Three messages were reported as never sent, though no outbox ended with any | Fails |

At 8f69933c, the first 100 seeds from each of 81000000, 81001000 and so on had all passed.
