# Testing from outside

## The problem

An independent review broke three of the five promises with [tests of its own](../blackbox/README.md), on code that had
passed every scenario and seed of the lab. Those tests had to become part of `make test` without making it unreliable.

## What `make test` plays

| Option | Outcome |
| --- | --- |
| A seed of random faults | Not chosen. A seed takes 80 to 140 s, does not repeat exactly, and most seeds also pass on the faulty code. `make blackbox` plays them |
| `check.py --doctor` on a committed record | Not tried. A record goes on passing after the formats change, so it would not show that `wire.py` is out of date |
| **The fixed plots, and one calm run that is checked and then spoiled** | Chosen. A plot joins once it has failed on the faulty code and held 20 times on a busy machine. They run in parallel |

## What we got wrong

- **A plot can hold although its fault is still there.** `forged_relay` began to hold when clients learned to wait for
  slow relays, before links were fixed: a link's relays still replaced the stored list. `forged_relay_is_silent` tests that
  cause directly, and went on failing until the real fix.
- **The first `forged_relays_save_nothing` passed on the faulty code.** It named five of the attacker's relays. The fault
  showed only with one relay, which answered after the message had been queued.
- **A changed output can make a plot pass for no reason.** `slow_connect` accepted any answer that was not empty, and an
  incomplete answer is now a JSON object. It now requires exit code 0 and the message itself.
- **A lock in the proxy made things worse.** The proxy finds out whose connection it has by looking through the processes
  that it started, and a new process can connect before it is listed. We first made every connection take a lock that is
  held while a process starts. On an overloaded machine three clients then stayed offline for 98 s after a partition, most
  likely in that lock's queue. Now only a connection whose owner is unknown waits.
- **Final states were read too early.** On a busy machine a burst of 70 rotations took about 100 s. The run waited 40 s for
  it and then compared everyone's state with an epoch that did not exist yet, so two seeds of six failed. The final
  reading now waits for the burst. The deadline for settling is unchanged.
- **The harness needs processor time too.** With a load average near 300 on 32 cores it stood still for up to 96 s, and 8
  of 20 calm runs failed. Minutes later, with less load, all 20 held. Look at "harness lag" in the output before you blame the product.
