# Several devices

**The problem.** A second device took a backup file, or a key and an address for each community. Devices then disagreed on what was read. A backup went out of date
with each new community and each change of relays, and in a browser it is all that stands between a cleared storage and a lost account.

## Where the record travels

| Option | Verdict |
| --- | --- |
| Envelopes on the client's own connections, with a live subscription | Not built. Every connected member would pay a stream on eight relays for what few use, and the client is per community where the list is per account. Envelopes are never replaced, so marks would pile up on relays |
| A replaceable event for each device | Not built. The relay would count the devices, and each cleared browser would leave its record there for ever |
| One replaceable event, which each device reads, merges and writes back over a short connection | Chosen. Two writers can overwrite each other on a relay, but each keeps its own entries and brings them again in its next round |

The first design had one-use envelope keys. The address would have linked the envelopes anyway, and with a fixed author for each relay nobody else can write there.

## Old lists

A test failed once, in CI: a community that had been left and removed was to stay away from a new device. The log had no detail, and reading the code showed two faults.
The removal was written only to the relays still in use, so the old community's own relays listed it for ever. And a restore stopped at a majority of the relays named,
though a majority means nothing here: each relay has the list as of its last visit. Now the next round tells the relays that were left, and a restore waits for all.
Each has a test that failed before. Trying until every such relay has taken it was rejected, since one that refused could then watch the member's address for good.

## Read marks

The first idea was one date for each channel. That marks a mention read on the laptop when the phone has shown only what came after it, which is the
[fault that had just been fixed](what-counts-as-read.md). Sending the date of the first unread mention as well fails for a new device, which has not fetched the old mentions and so claims none.
So devices send the stretches that they have shown. Each has its own key, since a device's own stretches, echoed back, would hide a mention that reached it late.

Those stretches are not written into the archive, but given to the query that counts what is unread. Written in, the outcome depended on whether the marks or the mentions came first.

The name is shared only once it is changed. A restored device is given a name by hand, and would otherwise rename the member everywhere.

## Linking

The code has to be typed into a laptop, so it cannot hold a key. A password-authenticated exchange would allow a shorter one, and needs a library and a live partner. Making the code
a hash of the old device's throwaway key needs neither: 80 bits stop anyone who overhears it from standing in the middle, and without that they cannot search for a key that gives the same digits.

The first version returned the code through the API. That let a stolen token export the key, which the backup had been designed not to allow. So `moot app` prints it.

## Versions of the site

A service worker that waits takes over when the last tab closes, so the member would get a new version unasked. Here the worker takes over at once, and a pointer
says which cache it serves. A forced reload goes past the worker and may upgrade the home, so such a page moves the pointer too.
