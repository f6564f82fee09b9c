# A new device on a slow line downloaded much of the log twice

**How it showed.** On a line of 250 kbit/s, a new device adopted a rotation after 39 s, having downloaded 1.2 MB for a log of 0.5 MB.

**Cause.** Each of eight relays is asked for one pack, and together those fill the line for ten seconds. After four the client took the requests for dropped, and asked other relays for the same packs.

**Fix.** While large envelopes that a query asked for keep arriving, it does not ask a second relay for the rest. It puts at most 16 s down to that, and none if a rotation is waiting for the answer.

**Test.** `hostile::peak::a_new_device_downloads_no_more`. The device downloads 520 KB on a fast line. On the slow one it downloaded 784 KB, and now 621 KB.

**Cost.** Liars who keep sending large envelopes can hold up a pack or a page that they have named by 16 s more. The line alone needs 16 s for this log, so a new device on it still adopts later than a connected member must.

**Later.** A log of 0.4 MB at 300 kbit/s now [comes in time](../the-control-plane-by-its-profile.md#a-new-device-on-a-thin-line).
