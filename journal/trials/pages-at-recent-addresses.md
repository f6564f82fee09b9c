# Pages that name only recent addresses

A page of history names every address that its channel has had: 250 KB to eight relays at 40,000 epochs. With [this patch](pages-at-recent-addresses.patch) it names those of its dates and 32 more, and all only if it is not full by then.

| In the simulator, on three relays | With the patch |
| --- | --- |
| A full page, with 40 addresses and with 400 | 5,711 bytes for both |
| A quiet channel, after 32 moves of its address | One more round trip |

**Why it was taken out.** It believes the dates that sitting staff give their rotations. One who backdates 33 rotations that move the addresses could have a device that was away call a page whole without an epoch's messages.
That was reasoned and not played. It is a wrong answer under default settings, which speed does not pay for.

**What would be sound.** Believe a rotation's date only if the owner signed it, or signed something that follows it by then. Otherwise use the time by which this device itself held it.
The tallies that account for a page might serve too.

Measurements of old communities that were taken between 8743524c and its removal include the patch.
