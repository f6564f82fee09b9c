# Allowing a proxy to mirror allowed everyone

**Found by.** A model that read the documents' limits.

**How it showed.** With `--allow-mirror` for the proxy's address and no `--client-address-header`, any client could list all envelopes.

**Cause.** The peer's address was taken for the client's.

**Fix.** A request with a forwarding header that the relay was not told to read may not mirror. A proxy that adds no header cannot be told from a client.

**Test.** `proxied::allowing_the_proxys_address_to_mirror_does_not_open_the_relay_to_all`.

**Cost.** None.
