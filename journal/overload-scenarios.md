# Scenarios for overload, and what they found

## The problem

The new transport had targets that nothing measured: how full the relays' lines stay in a burst, greedy strangers, a moderator who floods the
control address, and relays that stop. They are now files in `scenarios/overload` that pass or fail by those targets.
Every time below is from a machine that was busy with other work, so only the large differences mean anything.

## Limiting a line without telling the relay

A relay finds its line's speed from TCP's acknowledgements. A proxy acknowledges at once, so the lab's fronts could not do this, and neither could its shaping
at the member's end. The run moves into a network namespace instead, where the kernel gives each relay a queue. In the first run, on lines of 17 Mbit/s, the relays'
first estimates were 13.6 to 15.5.

The share of the lines that first copies fill is counted from the records that every member receives. Multiplying deliveries by a mean size would have
been cheaper, but the target is 80% and the first run gave 79.3%.

`surge-x2` and `surge-x5` have the lines of the design's model, 17 and 6.8 Mbit/s. Before envelopes had write keys the burst was only 1.7 and 4.3 times those lines,
and afterwards 5.3 times the slower. So the scenarios also require `overload_factor`, and fail if smaller messages ever make them easy.

They differ from `surge` in one more way. A reader who leaves is owed all that was due 10 s earlier, which a line with minutes of backlog cannot deliver. So nobody
leaves or switches channel. We forgot the banned account at first, which leaves too, and the 468 missing deliveries of one run began with it.

## A flood put off its author's ban

Before staff end a term they read everything that its holder has published, so that the ending voids nothing that was saved. With 893 large events on the relays and
a line of 20 Mbit/s, the lockout took 14.6 s.

| Option | Why not |
| --- | --- |
| Wait at most a few seconds | An admin on a slow line would void an honest moderator's last bans |
| Have every member stop reading a flooder | Members would disagree about the flooder's real bans for as long as nobody removed them |
| **The signer of the ending stops reading a target who has used up a budget of bytes** | Chosen. Only signed envelopes count, so a relay cannot forge a flood |

That brought `flood-control` to 1.2 s. We thought that it was done, since a test on the virtual clock passed with events that count as well. But `flood-log` on real
processes took 36 s. Its flood lasted long enough for relays to skip part of it, so the admin held events whose pasts were missing, and waited for those. They are now left
aside too. With 1,000 events on the virtual clock, the ban reached the members in 2.1 s instead of 23.

The first regression test passed without the fix. It measured the lockout by the last message under the old key, and the flood held every message. It now also
measures when members have the ban, which took 19 s and 33 s without the fix.

A steward who had begun to pack the flood also sealed those packs after the ban had voided it, so everyone had to fetch it after all. It now abandons them. We looked for this because
one run of `flood-log`, made before the last two mends, ended with an admin lacking an event. We have not shown that this was its cause.

A sitting moderator can still hold up everyone's messages with such a flood until a senior removes them. What stewards have cited by then stays in the log, and comes before the ban.
On the virtual clock, with a steward on an unlimited line who packed the flood as it came, the ban took 4 to 14 s to reach the members.

## The lab's fronts

`reconnects` has 18,000 members reconnect 300 times a second through a relay that goes silent, drips and stalls. Its five fronts held at most 7,342 files each, of 20,000.
Nothing needed changing.

## Scarcity in the simulator

`--scarce` is drawn apart from the rest of a plot, and the four seeds that we compared replay frame for frame without it. Of the first 600 compound seeds, 11 failed. Nine had not finished
their last fetch of history in 20 s. The two that we traced were paging steadily through junk, five events at a time, on a distant relay without feeds. Junk may cost
time there, so such runs now get 80 s. One lost messages at [a former address](changing-sides.md#a-former-address-was-left-too-soon). Seed 314 broke `no_stale_key` once,
and passed after unrelated changes to the client before we had traced it. It passes at fec1a78, the first commit that can play it, so it cannot be traced now.

With those mended, three of 1,000 compound seeds failed. The first two have tests in `hostile/slow_starts.rs`.

- **Seed 612 lost saved messages.** Three liars acknowledged them while the five honest relays took one event a second. After three more sealings the sender gave up.
  A sealing no longer counts while a majority is limiting our rate.
- **Seed 907** had a device sleep between asking to follow a channel and having read the log. The follow was dated by a clock that stops in sleep, and so began 16 s late.
- **Seed 150** ended with one client lacking an event that was never saved, and that only a liar had shown to the others. A reader looks only once for a head that
  messages name, which may be the cause. That is not confirmed.

After the first two were mended, the same 1,000 seeds passed. That does not show that the third is fixed, since any change to the client changes what a seed plays.
