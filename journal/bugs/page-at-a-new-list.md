# A page just after a new list of relays called itself incomplete

**How it showed.** `make under-load SEEDS=7122` broke `prompt_read` once. The app was asked for a page just as it followed a new list of relays, and said that the page was partial. The next one was whole.

**Cause.** A client connects afresh for each new list. A read that began a fetch in that moment saw that no relay was connected, and took the device for offline.
The virtual clock shows this, once connecting takes time. The records do not say why a page was partial, but seed 8033 had one come back within 70 ms, which fits.

**Fix.** Once a device has been online, a read also waits for the relays that it is connecting to with good hope. That covers the new connections after a sleep too.

**Test.** `hostile::new_lists`.

**Cost.** If the network goes in just that moment, or a device wakes without one, a page that is asked for before those attempts have failed waits for up to 12 s before it shows what is stored.
