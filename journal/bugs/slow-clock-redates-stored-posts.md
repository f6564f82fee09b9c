# A slow clock gave posts wrong dates for good

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** A member's clock was seven minutes slow, and she read once while three of eight relays or fewer were in reach. Every newer post then had one date, in a shuffled order, with exit code 0. An older edit could win over a newer one.

**Cause.** A post's date is capped at the reader's present, so that nobody can pin one to the end of a channel. So few relays may not correct a clock, and a stored date is never raised.

**Fix.** The cap goes by the later of our clock and that of the relays that have told the time, however few: see `Io::latest_date_ms`. Nothing that we sign uses it.

Guarding only the stored dates was rejected, since a post that first arrives in the outage would keep its capped one.

**Test.** `hostile::order::a_slow_clock_that_too_few_relays_can_correct_moves_no_post`.

**Cost.** While liars are over two thirds of the few relays that have told the time, they can let a member's post keep a date in the future.
