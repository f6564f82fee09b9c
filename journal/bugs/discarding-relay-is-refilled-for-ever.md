# A relay that discarded its copies was refilled for ever

**Who found it.** A model that reviewed the design, by reading, and one that tested the client from outside.

**How it showed.** One relay of five says `OK` and keeps nothing. In 45 silent minutes a steward gave it 21.6 MB and downloaded 28.5, where all history was 2.2.

**The cause.** Only a copy that someone had asked for was read back. Skims and spot checks went on while anything was lacking, on no budget. A whole refill counted for 1 MB at most, so one was allowed every ten minutes.

**The fix.** Every comparison of chat reads 16 copies back after its first 256, and again at each eightfold. A relay that answers and lacks one is dropped from it, and is given nothing unasked for five minutes, doubling to a day. One that is only slow to answer is not blamed.

A sly relay can pass that and drop its copies later. So all that a relay is given is also charged to one account, whatever the reason for the comparison, at its real size. The allowance is two and a half times the history, and comes back in a day.

The same story now gives it 1.3 MB and downloads 6.3. With an honest relay those are 0.6 and 5.3.

**What we rejected.** Real bytes against the old fixed allowance would have barred an honest relay for a week after one refill of 1 GB. Sizing the allowance by the largest copy alone would have barred one whose refill is cut short again and again, so what most relays have listed counts too.

**Tests.** `hostile::background::a_relay_that_discards_its_copies_is_given_few_and_is_filled_once_it_keeps_them` and `a_relay_that_loses_a_large_history_again_and_again_is_charged_all_of_it`.

**The cost.** An honest relay that loses a large history four times in a day waits up to a day for the fourth refill, unless someone asks for it. The accounts are in memory, so each start of a client tries such a relay afresh. A long copy makes up to five more small searches.

## The fix starved honest relays

A model that tested it from outside found that, before any release. After two outages of 800 posts of 4 KB each, a relay's first wipe stayed empty for at least 13 minutes. 7224acf9 refilled it in 5 s.

The posts of an outage were charged like a refill, and twice, since an audit copied them at the same time. And the history's size was taken from one outage, or from 512 bytes for each listed post.
Now what comes after a relay's marks is free, and a listed post counts for as much as the copies did on average. The wipe is refilled in 5 s again.

`hostile::background::a_relay_that_is_often_down_in_a_busy_spell_is_filled_each_time_and_after_a_wipe` fails without that. The cost: a liar that shows an old mark and passes the read-back is limited only by the older account, to about one comparison in ten minutes.
An audit's copies are still charged, so outages can use up one of the three refills.
