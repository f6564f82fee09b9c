# A reverse proxy queued chat ahead of bans and OKs

**Found by.** A model that tested the relay behind reverse proxies. Its other story was `proxy-queue-stops-a-members-sends`.

**How it showed.** A member on a slow line, who followed a busy channel, learned of a ban after 19 to 35 s, and his posts waited 30 s.

**Cause.** The window went by TCP's acknowledgements, which a proxy gives at once.

**Fix.** Behind a proxy, pings go among the records, and no more records are made while a window's worth is unconfirmed. Every WebSocket client answers pings, so the protocol is the same; credit in the feeds would have changed it. NIP-01 subscriptions, which have no priorities, are not held back.

**Test.** `proxied::a_proxy_does_not_queue_chat_ahead_of_what_is_urgent`.

**Cost.** A ping and a pong for every 8 KB. A proxied reader downloads one window for each round trip, as a direct one does.
