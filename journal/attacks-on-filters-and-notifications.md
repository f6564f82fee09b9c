# Attacks on filters and notifications

A model that had written neither [filters](filters.md) nor [notifications](notifications.md) read both, and tried them on real processes.
Pushes went only to a mock on loopback. The guard against private addresses was read, and not run against anything.

## Fixed

| Steps | What happened | Cause | Now |
| --- | --- | --- | --- |
| Offline, write eight posts with one link over some minutes. Go online | Two were given up. Replies that mention over 20 members in all would be too | The limits were counted at sealing, and the outbox seals all at once | They wait for their turn, in order |
| Offline, reply to a post. Let a later run send it | Its author was not notified | Whom a reply answers was only in memory | It is looked up again at the start |
| From one address, make 314 watches for one member of a community of your own. Ring her thrice a second, while she rings once | A mention in another community took 74 s, with a service that answers in 100 ms | Her own rings renew each watch's allowance, and a push cost its ringer no more than a look at a watch | A push for a member's own bell costs 1,000 looks, so an address causes 50 a second. The mention takes 0.9 s |
| Post "banana" six times. Staff block the word, and a steward starts within 30 s | She was timed out for an hour | The lists apply to earlier posts, and the guard counted those | A post counts if it cites the newest entry, or is dated 15 s after it |
| With `--newcomer-wait`, post a link after the wait. Leave, and come back | All her earlier links were folded for whoever fetched them | They were dated before her latest admission, which was taken for backdating | They go by her first admission |
| Post `[a](https://(a)@sc&#97;m.example)`, or the same with `%2F@`, or with a space in `<…>` | The app's parser made a link to the blocked domain, and the filter passed it | The search for `&…;` ended at the first `)`, and ran after percent decoding | It reads the text as typed, up to the path. `calls[i](a&b;c)` is no longer caught |
| Post `https://scam.example`, then U+0001, then `x` | The same | The link ends at a character that the filter dropped | The text is also searched as typed |
| Post `🅢🅒🅐🅜`, `s҉c҉a҉m҉`, `scam` with U+FFF9 in it, or `s`, U+202E, `mac` | Each passed | Unicode's confusables lack the first. Only marks of no script were dropped. Only a whole text was turned round | All are caught |
| Have a relay keep back a minute of lawful posts with one link, and then pass them on together | Found by reading: all after the sixth stay folded, and five of those time their author out | A late post counts for when it came | If its own date allows it, it is unfolded in its turn, as under slow mode, and the guard does not count it |

A wrong guess: that pausing a reader and a steward for a minute would show the last one. With SIGSTOP nothing was folded and nobody was timed out.

A ceiling for each watch that nothing renews was the other way to bound a stranger's pushes. It would also have delayed the pushes of a lively conversation.
The price has a cost too: an honest member who shares the stranger's address has her rings dropped with his, as the first run of the fix showed.

## Open

- **A stranger can still fill a relay's line for shared bells**, as above but with a channel's bell. Threads, channels and `@everyone` then come late, and mentions and direct messages do not.
  Four to six addresses together can do the same to those. Both were found by reading. One `@everyone` honestly causes 20,000 pushes, so no price tells them apart: the line has to be shared fairly among addresses.
- **A link that differs by `?1`, `?2` or `#1` is no repeat**, so the default limit and the guard miss such a flood until its domain is blocked. Counting hosts would catch a bot that links to builds.
  It ended so: such endings are ignored. `?v=1` can name another video, so links to one page have three times the limit. Dropping all queries would have refused a list of seven videos. A link that differs in its path is still another.
- **Six permitted posts with one link in 10 s are a flood**, if `--flood-timeout` is on. A bot that prints six failed tests with the link to their run was timed out. That is how a flood through the ordinary program shows, so such a bot needs an exempt role.
  It ended so: they are a flood only with one text, or in five channels. A flooder who varies her words in one channel is held to the limit, and no longer timed out.
- **Some disguises pass:** letters as flags (`🇸🇨🇦🇲`), `ѕсам` with a small `м`, a small `l` for `I` (`KlLL`), and overrides of direction inside each other.
  It ended so: `wording/readings.rs` gives the other texts that a reader takes one for, and each is searched. Direction goes by Unicode's own algorithm, which also caught marks and isolates that reorder letters with no override.
  Folding `l` and `i` together would make `mall` into `mail`, and reading `l` between consonants as `i` would make `plss` an obscenity. So `l` is `I` only among capitals, or first before a consonant.
  A word of under four letters such as `вот` stays Russian, and two halves of a flag stay a flag: in both the disguise and the innocent text are the same characters.
  With 1,000 blocked words, a text of 90 ASCII characters takes about 1,300 more instructions, or 9%. A community without a list pays nothing.
- **Some innocent text is caught:** `ass` catches `as[s]`, `sol` catches `s01`, and any word matches between the `-` and `_` of a link's id.
- A member cannot begin a conversation with staff by quoting a blocked word.

## What held

- Mentions, direct messages, `@everyone`, a private channel, a post with a file and a mention that was queued offline each rang all three watchers, from commands that exit at once. A member's `@everyone` rang nobody.
- So did mentions after `moot rotate`, a moderator's ban, a demotion and a leave. A watcher that was down for a rotation rang again as soon as the owner had run `moot read`.
- Twelve malformed calls to `POST /push` got 400, among them 100 KB, a delay of 2⁶⁴ − 1 and a line break in a key. One address got 429 at its 315th watch.
- By reading: an endpoint needs `https` and a listed name with no port or login. The connection is made to the addresses that were checked. No redirect is followed, and `--push-host '*'` is refused.
- `read`, `search`, `pins` and `thread` withhold a filtered text. An edit unfolds its post. Eight edits of a post with a link are no repeats. A file's name and a request for a conversation are filtered.
  `send --lines` sends the rest and names the line that failed.
- A new device had the marks and a removed stretch after a rotation. Bad entries, limits, times and ranks got clear errors. 1,900 entries took 0.1 s to add.
- `&#99;`, `||` and HTML comments in a word get nothing past, since the app draws them as typed.
- A community that a0c9632e made refused filters until its switch, and then left its earlier repeats alone, but for those of the very second of the switch.
  An entry outlasted a move, a change of owner, the old owner's ban and a passphrase, and an undo took it back. A watch from before the switch rang after it, and after the change of owner and the ban.

Not tried: wiped relays, the lockdown, slow texts, and any browser. What a banned member can ring was only read.
