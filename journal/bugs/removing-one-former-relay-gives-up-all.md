# Removing one former relay gives up all of them

Found by a model that tried to break [the fix that lets a change be given again](remove-cannot-be-given-again.md), which brought it.

**How it shows.** A move has stopped, with one old relay dead and a private channel's member away. `relays remove --anyway` of the dead one also abandons the live ones, and the channel reads as empty, with exit code 4.
So does `relays add --anyway` of a listed relay. Without `--anyway`, such an `add` retires a rescue's former relays, or exits with 1 if they are down.

**Cause.** If no relay is added or dropped, `move_to` takes every former one to be going. It should be given those that were named.

**Fix.** `remove --anyway` of only some former relays is refused, and an `add` of nothing new gives nothing up. Such an `add` still retires former relays that have been wholly copied.

**Test.** `e2e::moved_history::naming_one_relay_gives_up_no_other_former_one`. It was not run without the fix.

**Cost.** None.
