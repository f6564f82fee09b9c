# After a theft was undone, sleeping devices got no notification

Found by the check of promises under load.

**How it showed.** A thief with the owner's key banned one of the staff, and an heir from outside took the community back. No relay then pushed to a device whose app stayed closed.

**Cause.** The ban renewed the request key, and the relays were told to go by the new one. To end that takes the same key. The heir could open it with the founder's key, but looked only at renewals that count or are cited, and then forgot the founder's key.
Any of the staff who had been online could do it for her, which is why the earlier test passed, and the first three attempts at a new one.

**Fix.** Staff also open the newest eight renewals that have turned out void (`Authority::undone_renewals`), and a gate proves those keys too.

**Test.** `hostile::notifications::so_they_do_if_the_thief_changed_the_request_key…`.

**What is left.** An altered thief can keep the key to himself, as the threat model says.
