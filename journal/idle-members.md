# Idle members

## The problem, and how we knew

Nine in ten of Tidewater's connected members have nothing on screen. A count of messages in a small cut of it showed that seven in ten of theirs were ids of control events,
from the seven relays that are not the primary. A write costs the relay and the reader far more than what it carries. The client had a slower mode for members who follow nothing,
but these members follow the announcements, so they never used it.

## The options

| Option | Why not, or why |
| --- | --- |
| Longer batches for every reader | A reader must stop showing a banned author within a second, even if its primary lies. By arithmetic that allows about 8 writes a second, and the target is 1.5 |
| Become idle by itself, after many control events with no message | It needs no new command. But a wave would make thousands open all their feeds again together, and the checker could not tell who was allowed to be late. [Built later](getting-the-peak-back.md#idle-members-were-no-longer-idle), because the app never says that a member is idle |
| The caller says when nothing is on screen | Chosen: `Command::Idle`. A client that follows nothing is idle anyway, which covers the app with no page open and its other communities |

An idle member takes control events from its primary every 3 s, and their ids from the others every 6 s. That is 1.5 writes a second, and an event that the primary withholds still comes within 10 s.

A message that arrives meanwhile waits for a sync, which has every relay send what it is holding. So an idle member never shows an author whose ban was waiting for the next batch,
and each message costs it one more round trip. Rotations are not batched, and our relay sends the waiting control events along with one.

## Measured

Messages to and from the idle members in 100 s of a small cut of Tidewater (1,600 online and 1,000 messages a second), one run each:

| Build | Thousands of messages |
| --- | --- |
| Ids every 500 ms | 2,462 |
| Ids every 1.5 s, envelopes every 300 ms, and one budget for a relay's junk | 1,503 |
| Idle | 959 |

Most of what remains comes from the relay that replays old events. On the virtual clock with honest relays, `hostile::idle` requires under two writes a second through ten bans a second.
Their share of the processor did not fall in that cut: it was about 9% before and after.

## What it changed in the checker

`silence_p99_s` was the time until each client had folded a ban. For a passive member it is now the time of the last message that it showed without the ban. An independent review accepted that,
and noted that the figure cannot be compared with earlier ones. The `silence` promise is unchanged.

## A wrong turn

At first the lab called every passive member idle, even after a step had it open a busy channel. In `stampede` that raised the p99 from 0.26 to 0.43 s. Idle mode is for a member who gets few messages.
The app does not yet use it for a hidden tab.
