# Repeats and frames on the wire

**The problem.** At Old Harbour's peak a third of the log and half of the keys came twice, and repeats rose from 13 to 170 Mbit/s as the lines filled.
At Tidewater's, the relays send about 1 KB for each delivery, in 269,000 packets a second with 5,000 connected.

## Where the frames go

We traced cuts of Tidewater with 600 and 1,000 connected, on four busy cores.

| Who | Frames received a second | What they are |
| --- | --- | --- |
| An idle member in a wave | 5 to 5.7 | Half are ids of the log. The log itself is about three quarters of her bytes, at 560 B an event |
| A reader of 30 messages a second | 120 | A third are the primary's, a third `OK`s, and a third ids |

By our count, of a delivery's 1 KB about 520 B are the envelope, 84 its seven ids, and 100 the log that goes to idle members. So the bytes are mostly the format's.
A sharing reader's profile is flat: the largest function of the pool has 1.6%.

## What was changed

Each figure is from `repeats::*` in `crates/pool/tests/pool`, on the virtual clock, with the change off and on.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The primary's leeway with the log grows by what answers have lately queued (`pool/queueing.rs`) | 240 control events, where every relay's envelopes wait 600 ms | 363 sent | 263 |
| So does the wait before a second relay is asked, twice over | 40 keys, the same | 120 sent | 54 |
| Only one relay sends an absence whole | 100 missed, and the relays connect 40 ms apart | 200 sent | 100 |

The queueing is that of the fifth slowest of eight relays, within 30 s, so liars cannot lengthen it. It counts for at most a second. Chat's leeway is as it was.

**The cost:** on full lines, or within 30 s of them, a control event that the primary withholds comes up to a second later, and one that a second liar sits on up to two more.
After a reconnection, a primary that did not replay gets a second `OPEN`.

**On real processes the gain is small, and not proved.** One pair of runs had 320 members on lines of 3 Mbit/s, at once, on a machine that was far overloaded. Both broke promises.
Repeats of the log were 40% without the queueing and 33% with it, and those of keys did not fall. The p99 of `silence` was 23 and 8 s. Queues there were far over the second that is allowed for.

[A refill](bugs/followers-download-a-refill.md) was the largest waste, and why the peak did not come to rest.

## What failed

- **Fewer announcers in lively chat** ([the patch](trials/fewer-announcers-in-lively-chat.patch)). Three relays and the scout keep to 250 ms, and the rest announce once a second. At 20 messages a second that cut frames of ids from 28 to 16 a second, and no three liars could delay a message by more than before.
  But in `overload::so_is_one_on_lines_whose_turns_are_long`, 2 of 24 seeds had a message wait 26 to 28 s, where the worst had been 10.8. We did not find why. Tidewater's readers would gain nothing, since they already take all ids once a second.
- That test holds its 10 s on only 17 of those 24 seeds without the patch. Two tests of a siege also pass narrowly: they failed when the strangers in them stopped asking twice. So fetches of rotations, which anyone can flood, are not timed.
- A memory of 10 s for answers left 300 of the 363, since it takes five relays to learn again.

## A rotation on the relay

With 600 connected, the shards took no more in a rotation's two seconds than otherwise, so that cut shows nothing. **The burst at full size was not profiled again, and the relay's part in it is unchanged.**

| Not built | Why |
| --- | --- |
| A comb at a key's first signature | A check takes 57 µs without a comb and 27 with one, and making it about one more check. Most senders send once or twice in the rotation's second, so that second would gain nothing |
| A slower crowd (`CROWD_WRITES_PER_MS`) | Only idle members wait in it, since a rotation goes along with chat. It needs a run at full size to judge |
| Changing a feed in place | Large communities now doze without opening their feeds again |
| A wave's log in packs, for dozing members | Relays cannot pack what is encrypted. Staff would have to sign a pack every few seconds, beside the events |
| A digest of each second's ids, in place of the ids | It is a new record. By the profile it would save about one core of 30 |
