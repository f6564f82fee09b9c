# An unread mark waited for every liar, and a move could lose it

**How it showed.** In seed 10114 of the check under load, a member returned during a change of all the relays, beside three liars. A channel with a saved post was never marked unread.

**Causes.** The record does not show whom she asked, but reading the code gave two, and a test shows each.

- The relays were asked one after another, from the first at every start. One that hung cost 30 s, and one that lacked the post 10 s. Her first relay swallowed requests, and only five of sixteen had the post when she returned.
- A relay that has answered is asked only about the time since. So a new one that was asked before it had been filled was never asked about the post again, and once the old ones were retired the mark was lost for good.

**Fix.** The first round asks a relay every 1.5 s, and waits for none. An answer counts only under the list of relays that it was given under.

**Tests.** `hostile::unread::three_relays_that_hang` and `a_relay_that_had_nothing`.

**Cost.** The first eight questions come in 11 s and not in 70. After each edit of the list, every relay is asked once more from the read marks on.
