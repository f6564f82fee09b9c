# Reports that were filed during a theft were lost (fixed)

**Found by.** The check under load, on seed 16000.

**How it showed.** A thief of the owner's key banned some staff, which renewed the request key. Members filed six reports and three appeals under it. After the recovery, the restored staff could never read them, and every answer was incomplete.

**Cause.** There were three.

- The heir's first renewal links to every key that she holds, but may be made before the thief's key has reached her. Nothing asked for another.
- A renewal linked to no key of a void rotation that nobody cites, as when the thief's past is over 32 KB.
- Nobody read the address of such a key, so those reports were missing with no warning.

**Fix.** A steward who holds a void key that no counting renewal links to asks for a renewal (`keys/request_keys.rs`). Renewals link to uncited ones too, and readers ask at their addresses. An heir is busy until those keys have come, since only that run has the recovery key.

To have her first rotation wait for them would have kept the thief in for longer.

**Cost.** One more rotation, if the key comes late. Former staff can make up void renewals, so a running steward asks for at most three while the staff stay the same.
They can also file junk under one, which marks the reports as incomplete until the renewal that followed their removal is 30 days old.

**Tests.** `hostile::reports::readers::what_was_filed_under_a_thiefs_request_key_…` and the next. A first version passed without the fix, since the key came before the rotation. It now holds the key back.

**What is left.** An altered thief can renew the key for himself alone. What is filed under it is then lost, and the staff are told that they lack a key.
