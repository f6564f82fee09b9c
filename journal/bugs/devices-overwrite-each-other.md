# Two devices that wrote together overwrote each other

Found by `make test`.

**How it showed.** In one run of `offline-forget-unlists-for-good`, a laptop that kept changing a setting had not got the phone's theme after 60 s.

**Cause.** [Both replace one event](../several-devices.md). One that read before the other wrote replaced an event that it had never seen, or lost to it within one second.

**Fix.** The subscription stays open through the visit, so whoever replaces an event has been sent it. After writing, a device reads again, merges all that it has seen, and writes again if anything was new.

| Considered | Why not |
| --- | --- |
| A second round some seconds after each change | A slow device can overwrite later than any fixed wait, and the first may be closed by then |
| Only reading again after the write | The winner reads her own event |

**Test.** `devices::tests::two_devices_that_write_together`. `offline-forget-unlists-for-good` has its stricter first form again.

**Cost.** One more request in a visit that writes. With a device on 0fc936e, or a relay that sends no live events, a change can still wait for its device's next round.
