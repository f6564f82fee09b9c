# Starts had become slower

**How it showed.** Two fault scenarios that passed at 8d005a7 failed in every run on 32 idle cores. In `return-after-200-epochs`, catching up took 4.3 s where it had taken 1.2 s, against a limit of 2 s. Joining took 7 s against a limit of 5 s.
In `strict-relays` a start took 7.3 s where it had taken 3.5 s, so three quarters of the members were not caught up when the load began.

**The cause.** A trace showed two.

- The [search for buried removals](uncited-at-start.md) began only once every relay had answered, and then downloaded all the removals since the last pack again, 16 at a time. That took about 20 round trips.
- One relay ended its pages early, and [was asked for them for ever](short-pages-asked-for-ever.md). So every start waited 2 s for it.

**The fix.** One list now covers the whole time since the last pack. A relay with feeds first names the envelopes of the removals that the client holds, and none of those is fetched. That is two round trips, and they overlap the wait for the slower relays.
A client whose disk is up to date asks as it connects, and loses no time at all. Junk ends the list as soon as one member of staff has 16 KB of it there, and it begins again without them. Only junk whose signature holds counts, or a stock relay could have anyone left out.
A relay that ends its pages early still takes some twenty round trips to be read. It is not waited for if the other seven have answered and have kept their disks, since any saved event is then on an honest one of those.

**Tests.** `hostile::round_trips`, and the two scenarios. On five cores of a busy machine, two runs of `return-after-200-epochs` caught up in 1.4 and 1.5 s, and joined in 4.4 and 4.5 s.
Two runs before the last of these changes had missed the first limit (3.1 and 2.8 s). `strict-relays` passed both its runs, and caught up in 4.6 and 4.7 s, which is still a second slower than at 8d005a7.
These runs lacked the look under a pack's mark, which adds a question to some starts. One run with it caught up in 1.96 s and joined in 4.7 s, so there is little room left.
That question waits for the first answers and downloads what is already held, which is the next thing to change.

**The cost.** Whoever is left out for junk is now left out of the whole list, and not of one span. That can hide only their own removals. Stock relays still send every removal whole.
An event that was never saved, and that only such a last relay has, can now come after the first send.

## The farthest relay

`strict-relays` then failed once more on an idle machine: 13 of 200 members were not caught up when the load began. A trace showed that every start ended when the farthest relay had been read, and that this took eight round trips of 0.4 s.
Two of them stood needlessly between the lists of control events, which go one at a time.

- The question whether the relay has the start of the log. It now waits until the relay has been read, since the relay is no witness before that anyway.
- The question which large events the client already holds. It now goes out while the feed is opening.

In the same trace the median start fell from 3.2 s to 2.4 s. `hostile::round_trips::a_far_relay_is_read` fails without either change.
The cost is that a relay which drops the second question is asked again after 8 s, where it was 4 s.
