# A steward could demote an honest junior for one accident

**How it showed.** We asked whether lying relays or a bad line could set off [the automatic demotion](withheld-parent.md). Three tests said yes.

- A moderator's line failed with only her rotation out, and the steward's own line was too poor to save a repair for half a minute.
- The same, with a good line, if her clock was a minute fast and the relays did not tell the time.
- One ban had an admin rotate three private channels, and their keys could not be found.

**The cause.** The steward counted a strike for every 10 s that one rotation held messages, and one for each scope. It also took its own failed searches for withheld keys.

**The fix.** Only different rotations of one scope count. An honest rotator must reach a quorum anew for each, so one accident is one strike. A missing piece counts only once a majority of the relays has denied it.
One rotation still counts again and again if it is dated further ahead than an honest clock can be, since no repair can end that hold.

**Why we kept the demotion.** Whoever keeps signing such rotations undoes each repair, so without it the hold has no end while the seniors are only stewards.
An honest junior can now be demoted only after three separate accidents, each with more than three relays failing them or the steward, or with a clock over five minutes fast on relays that do not tell the time.

**Tests.** In `hostile::obstruction`: `it_does_not_demote_for_one_accident`, `nor_if_the_signers_clock` and `nor_for_one_accident`. The rule on denied pieces has no test of its own.

**The cost.** A hostile junior gets two free tries in each scope, and not two in all. Where relays do not tell the time, each can hold messages for up to five minutes.
