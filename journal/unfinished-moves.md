# What a move leaves unfinished

## Direct messages and blocks

`relays set` exited with 0 while these were still on the old relays alone. Only a guide said so. Nobody but their members can find them, so the owner can neither copy them nor learn that they are copied.

| Option | Why it was or was not chosen |
| --- | --- |
| Leave the old relays in the log as former ones for 30 days | A silent former relay makes every page of its time incomplete, though the channels have been copied. It would take a third kind of relay in the list |
| Exit with 1 until then | Every honest move would fail for a month |
| Give all direct messages one more shared address, for the owner to copy | It would show staff who writes direct messages, and when |
| Report the period that members' devices already keep | Chosen. They ask retired relays for 30 days. Every `relays` command and the Trust page now name those relays and the date, which come from the log |

If the old relays are switched off sooner and a member's devices are all gone, her conversations and blocks are lost, and her reads say so.

## A move that is interrupted

The first step lists the new relays beside the old, and the log does not say which are to stay. After a reload sixteen were listed, and nothing said why.
The destination is now on the owner's disk until the call ends. The app goes on with it, never with `anyway`, and the command line says how to. A line in the list would tell her other devices too, but a list of the earlier format could not have it.

## Giving a relay up

`--anyway` had three sums of its own for whether an uncopied relay must be recorded as abandoned. It now asks the verdict whether the relays that were copied account for every date. Without `--anyway` a move still wants every relay copied, which is stricter.

A hole showed on real processes: a relay was wiped, and the owner moved off it at once. Her command had dropped it before her client, which first listens for other stewards, had signed its reset. A read then lacked a post and exited with 0.
A move now signs the resets of the relays that go before it retires them. A community of the earlier format cannot, so there the move is refused, or with `--anyway` gives those relays up.
