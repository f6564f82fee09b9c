# A relay lost what it had confirmed after one failed sync

**How it showed.** One sync of the journal failed. The relay recovered and went on saying OK. After the next reboot, 500 of 520
confirmed events were gone, also on a real ext4.

**Cause.** After a failed sync Linux keeps the pages in its cache, marked clean. Recovery read the failed commit from the cache
and appended after it. The disk had a hole there, and at the next boot the engine cut the journal off at the hole.

**Fix.** The failed commit is [taken out of the journal](refused-event-returns.md). Every opening also writes the journal
again and syncs it, under the directory's lock, in case an earlier process left such pages. A first fix did that after recovery,
when the cache might already differ from what recovery had read, and also wrote over the unused end of the file, which needs room
on a full disk.

**Tests.** The stories `relay/failed_sync` and, as root, `relay/failed_sync_on_ext4`.

**Cost.** Each start, and each recovery, rewrites up to about 128 MB. On a copy-on-write file system that needs free room;
`export` does not. The relay now knows the format of fjall 3.1's journal, and is tied to that version.
