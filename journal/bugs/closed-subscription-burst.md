# A stranger's burst made a client hang up on honest relays

**How it showed.** On stock relays, a stranger published 60 envelopes of 60 KB at once where rotations go. A running app adopted the next rotation after 36 s, against the promised 10.

**Cause.** The client closed that subscription, counted what was already on its way as waste, and stayed away from every relay until that was paid off.

**Fix.** Events for a closed subscription have a budget of their own, of 2 MB and then 1 KB a second. Beyond it the client hangs up, which empties the relay's
queue, and connects again at once. Only the frame that was too many counts as waste. The first fix ignored all such events for 15 s, which let a liar send freely in that time.

**Tests.** `hostile::shut_out::what_was_on_its_way`, `cargo test -p folkmoot-pool a_subscription_that_was_closed`, and the story `delivery/stranger_burst`.

**Cost.** A lying stock relay can make a client download 2 MB more, and then 1 KB a second more.
