# Client policy in detail

[Client policy](../docs/reference/client-policy.md) had grown to 73 KB. The few rules that keep messages secret and saved stood among hundreds of timers and budgets, and the author of a second client
could not tell them apart. That page now has only the rules. This one keeps our client's strategies and special cases as they were at that time, for those who change it.

Where they differ, [`client/src/limits.rs`](../crates/client/src/limits.rs) and [`pool/src/config.rs`](../crates/pool/src/config.rs) have the present numbers.
Here "mark" also means a read position and a packed merge, and "voucher" a store or conversation voucher.

## Listening

A client reads by the [feeds extension](../docs/reference/feeds.md) from the relays that offer it, and by NIP-01 from the rest. It keeps these streams open on every relay.

| Stream | Filter | Sent whole by | After an absence |
| --- | --- | --- | --- |
| Rotations | the rotations address, from anyone | every relay | the newest 2 |
| Control events, one stream for each of up to 8 tiers of rank | the control address, and the tier's staff as authors | the primary | up to 512 since a known position, until 96 KB have come from one relay. Otherwise the newest 16 of each tier, and more if few signers wrote those; their parents lead to the rest. A member who is not staff asks for none from over a week before her checkpoint, or before the last [mark](#buried-removals-and-rotations) that she has looked under |
| Keys | the member's routes and inbox, from anyone | the primary | nothing; keys are fetched by name when they are needed |
| Chat | each followed channel's current address, and [former ones](#former-addresses) until they have been read | the primary | the newest 100,000 |
| Mentions | the member's addresses for mentions | the primary | the newest 500 |
| Former staff, for staff | the control address, and those whose terms have ended as authors | the primary | the newest 16 |
| Requests, for staff | the request address | the primary | the newest 2,000 of the last week, and then [pages](#old-requests) |

A client that has seen anything at the rotations address but an authorised rotation in its signer's envelope, dated within 120 s of it, asks again after each connection: for the newest 2 by each of the staff
who published such things, and by the rest of the staff together. It seals nothing until that brings no new such publisher.

For rotations and control events, "newest" is by date whenever the client has no position on a relay or is further behind than that. A relay's
order of arrival would not do, because a refill copies the oldest last. The **primary** is one relay with feeds, chosen at random. The others send ids, and the client
fetches from them whatever the primary [fails to deliver](#late-envelopes). A relay without feeds sends everything whole. Packs, pieces, missing parents and history are
listed by date, and each is fetched from one relay that listed it.

Packs are asked for from the client's newest event upward: 1 MiB of the log first, and then 2 MiB at a time, with the next search already under way. Each is stored as it is folded, so an interrupted join goes on from there. The addresses of the newest 2 events tell how long the log is, for the progress that is shown.
A newcomer may begin from a [checkpoint](../docs/reference/checkpoints.md#beginning-from-one) instead. A device that has none of the log opens its streams of control events only after those, and the loose events that follow them.
It fetches the pieces of the newest rotation meanwhile, unless it is asking to join. Packs are checked and folded about 2,000 events at a time, with other work in between.

Catching up does not wait for the last relay to connect, once it has taken twice as long as a majority did and 0.4 s more. If its attempt never ends, pages do not wait for the next either.
No start or search waits for a relay that has been caught withholding control events, once a majority has answered.
If 32 control events have come within 10 s and then no relay sends anything for 4 s, the client syncs with them all. If none has answered 6 s later, it makes its connections again.

### Stored positions

A member stores one position for each relay with feeds, and her next start resumes the streams of control events and rotations there. That start is a reconnection: it asks everything in one flight, and lists [buried removals](#buried-removals-and-rotations) only if a reconnection would. The rotations of her absence come as ids, since anyone can write among them. If she lacks more than eight, she reads only the newest.
Quorums and witnesses are as for any start. A resumed relay counts once its gap among the rotations is closed too, or 2 s after its sync.

| | |
| --- | --- |
| What is stored | The offset of the relay's last sync, with a hash of the streams' filters and of the relays' URLs, and the heads of the log |
| When | After a sync that follows a change of the log, at most every 10 s, and otherwise every 10 minutes |
| But not while | An event waits for its past, has been dropped, or is void, unstored and a rotation or by sitting staff. Nor while anything may lie buried on that relay |
| It is not used if | The hash differs, a head is not on the disk, it is over two hours old, or the stored log has since grown by 32 KiB |
| It is dropped if | The relay opens the feed on another store, or at another offset |

### Late envelopes

The other relays announce chat every 250 ms. The best of them, the **scout**, does so at the priority of chat. Once one primary has carried 64 messages a second for 2 s, they do so every second, until it is replaced or convicted or chat falls under 16 a second.
Meanwhile, if the primary pauses for eight average gaps (60 to 250 ms), the client asks a random other relay for its ids every 100 ms.

An announced envelope is late after the primary's interval, 30 ms and half a round trip. Chat is late only if it is still missing when the client has read its sockets once more, so its own delays blame nobody.

| When | What the client does |
| --- | --- |
| Chat is late | Fetches it from another relay, within a budget of 256 envelopes. Eight that come in time earn one, and so does a quarter of a second. A fetch is refunded if a primary that keeps time has not sent the same envelope a second or two later |
| The budget is spent | Leaves it to the primary, until it is half a second later than what that relay is sending |
| The primary is a second behind, or 64 more had to be fetched | **Pulls**: every relay sends only ids, once a second, and the client fetches in order, up to 64 at a time from each. Any relay is asked for what the primary or the scout has named |
| The primary has sent only a backlog for 0.75 s, or eight of the scout's ids have been missing for 0.5 s | Pulls too, once some relay has served a fetch within 5 s. The primary is not replaced for lateness meanwhile |
| Most of a second's pulled chat came within 0.4 s and a round trip | Has the primary send it whole again. After relapses it first pulls for up to 4 s |
| Most of it took over 10 s | Reads the last 2 s first. It asks a relay for the backlog only while that has nothing new to fetch |

The primary is replaced once it has 32 points more than another relay. The least time between changes doubles from 0.5 to 30 s, but changes for lateness do not put off one for a conviction.

| Points | For |
| --- | --- |
| 1, at most 16 a second | A late envelope. 128 in time take one off |
| 32 | Losing its connection |
| 256 | A **conviction**: it answered a `SYNC` without having sent or listed the messages of six members, or any two control events of a reader who is idle or staff. One signer's within a second count as one |

### Former addresses

A follower listens at a former address only if some relay is unread for a time at which that address may have been in use. So a return costs what was missed, whatever the community's age.

| Question | Answer |
| --- | --- |
| Until when may an epoch have been in use? | 10 minutes after the latest date among the counting rotations of its height and the next. For a void one, the date is that of the first rotation that knew it to be void |
| Whose date counts? | The signer's. But it is the time of arrival if the rotation is new to this run, or claims a date at which the device was reading the log |
| What if there are over 1,000? | They take turns. A turn ends when the connected relays have answered, or 1 s after a quorum has. Each gets another once its senders have had 30 s to move. Until then, the 500 that were left last stay in the filter |
| What if only a relay out of reach is unread there? | The address costs nothing until that relay is back, in this run or a later one |
| What about a small send quorum? | Senders behind a partition may use any old address, so a relay that was out of reach is read at all of them |

No stored mark passes an address that has yet to be read. The client has a **backlog** from a start, a reconnection or a new follow until 6 of 8 relays, or all those in reach, have shown every such address, and nothing that they sent waits for a key.
If only an earlier key or a control event is lacking, it waits 10 s. The backlog then ends if nobody has attested to those keys and nothing waits. Otherwise the app counts as caught up, but reads go on asking the relays.
A message by someone who is not a member holds it only if it names a control event that we lack, and only for those 10 s.

### Unread marks

The app sets [alerts](../docs/reference/feeds.md#alerts) on every relay for the channels that it neither follows nor knows to be unread. They cover the newest three address secrets of each scope. A set has all the public channels, so every member names the same one.
News comes within 3 s while a channel is followed, and otherwise with the next [beat](#idle-members). The app then **looks** at those channels on one relay that named them: it asks for the newest 32 envelopes of them all together, at their newest addresses first, and opens them.
Another relay is looked at once that has ended or taken 1.5 s, about whatever is left. A look also covers any channel for which alerts cannot answer.
A channel is unread, and left out of further questions, if it shows another member's post from after its mark that is not deleted or hidden. The client pages back past everything else.
The first look at each relay in a run also takes what came after its write key was closed, as copies do, until it has met 32 KB of junk.
A channel also counts as unread if it has an envelope whose key does not come, or over 512 KiB of reactions, edits and junk in one look. So does one that has not been read since a move or a relay's loss, if removed members' junk in it takes a look past 32 KiB.

| Case | The client |
| --- | --- |
| A look finds no post in some channels | Arms them again from where it looked. It leaves that relay for 10 s and 64 ms for each, and while a channel is followed all relays for 4 s |
| A relay has no alerts, refuses a set twice, or leaves an alert unanswered for 10 s | Looks at all the channels there, as often as if all the relays took turns of 10 s. After a start or a change of relays, it first asks all such relays, 1.5 s apart |
| Every connection to the app is [hidden](../docs/reference/local-api.md#other-devices) | Watches nothing until one is back. Mentions still come |

Each relay is asked only about the time since its own last whole answer, which is stored every 5 minutes, and counts until the list of relays changes.
A mark is stored with its post, and believed at later starts for a day, unless the channel has been opened, staff have hidden the post or its author has gone. So a mark can outlast its post's deletion by a day.

The [rounds for edits and deletions](../docs/reference/storage.md#deleted-text) use an alert too, if they have eight addresses or more. Only the addresses that it names are searched, unless some connected relay has not answered it in 2 s.

### Buried removals and rotations

If fewer than four signers wrote a tier's newest 16 on a relay, the client asks it for the next 4 without the busiest of them, and so on until it has heard from four or there are no more. In the eighth tier,
which may have many ranks, it goes through them all. If one signer's newest 96 events include over 12 KB of large ones, it first lists the ids at those events' addresses, and does not fetch them from that relay.
If the envelopes of such a full page are small and dated within 5 s, they may be rotations that do not cite one another. The page is then asked for again with 16 more, up to 96. So is a sync's question about a tier's rotations.

A client with a relay without feeds that sees 64 rotations by one signer within 5 s lists up to 4,096 of that signer's envelopes at the rotations address, 3 s after their date. It seals nothing during that list, nor before it if some were not pushed. Only new, signed rotations count, and a signer whose lists bring over four times their bytes is not listed for an hour.
For that hour, and for one after a rotator has put junk or an envelope of over 3 KB there, a kick or a ban holds sends until its rotation has come.

Once it has caught up after a connection, a client lists the staff's envelopes at the removals and rotations addresses, and seals nothing meanwhile. The **last mark** of a pack, less 30 s, divides that work in two.

| Span | Whose | When it is listed |
| --- | --- | --- |
| Since the last mark | All the staff | On each connection, if one rank has 16 events there, junk included. Otherwise only if junk has been seen among the newest rotations, and without its publishers |
| Before it | Those for whom that mark does not speak, back to the latest one that does | Once on each device, if a majority answers. A new connection goes on from the last whole page |

Neither is listed again after a reconnection if every relay has feeds, and none that has been read has had more control events in a gap than the client took.

A mark speaks only for its signer, and for her juniors if she may unban, admit and edit channels. It is passed over if its signer is no longer staff, or if it is dated over five minutes ahead. An envelope is junk here unless it holds its publisher's own event, and their dates are within 30 s.

A span is listed in full, a page at a time. A page covers 512 events that the client holds, or 128 if any relay lacks feeds, with room for 4,096 more. Events that are dated in the future do not shorten it. A relay with feeds first lists the ids at the held events' own addresses, and none of them is fetched from it.
A page is asked for again without anyone who has 16 KiB of signed junk in it, or 2 MiB of real events. A relay that is 2 s behind a majority is left out of that list's later pages. Staff whom a list reveals are taken up in another round, up to 32 times.
The newest page goes out as soon as the log has been read, while the slower relays have yet to answer. A short one, with room for 8 more, goes out on connecting, and is enough if no answer is full.

What those lists did without is listed afterwards, while messages go out, and is kept on disk until then.

| What | Where and when |
| --- | --- |
| A span that a relay did not answer in time | On that relay, once it has been read. If it stays silent, again after 10 s to an hour |
| A signer who was left out for real events | On every relay, with no bound on her distinct events |
| For the first two stewards: all the staff, up to the last mark, whoever signed it | On every relay, from where their last such list ended |

If one tier has signed 16 events in one of the log's last 13 seconds, a start or reconnection lists all of that tier's envelopes from those seconds on, and messages wait for that. Any earlier action is cited by a later one.

The first two stewards in line also ask each new connection for the newest 4 envelopes by each member of staff, at most every two minutes.

### Relays without feeds

A relay without feeds may drop live events. So a sync with it is a `REQ` for the newest 4 envelopes at the rotations address, dated from 60 s before the last sync. If that answer is full, is over 8 KiB or has
an envelope that is not by staff, the same is asked with the staff as `authors`, and for two minutes only that. If they fill it or make it large, each tier is asked about. Once 20 s have passed since the last such answer, or 0.5 s for each member of staff if that is longer, a sync also asks for each tier's newest 4 at the control address.
The busiest author of a tier's answer that is full or over 8 KiB, and the author of any such large envelope, is left out of that question while those envelopes would match it. A full answer is asked for again without them, up to three times.
Up to four such authors, seniors first, are asked about apart, from the second after their newest.

A member who is not staff counts what each of the staff but the owner costs it live, with one copy for each relay without feeds, if there are two or more. Beyond 32 KiB a second and 512 KiB, it leaves that author out of their tier,
and asks one relay a second for their newest 2 envelopes there. After a pause of 2 s it asks each relay once for up to 64 of their last second, within the same allowance. A stream of its own covers their rotations, unless there was such an excess of other things at the rotations address, where the member then reads only the other staff. An excess among keys counts as junk. The member begins no comparison of the log meanwhile. That ends five minutes after their last envelope.
Staff do the same, but count only envelopes that do not open, and the first two stewards go on comparing.
Where members may poll like that, a signer who has dated 16 envelopes in one second keeps her last event back until the next, unless it is a rotation.

While chat is busy, a relay without feeds that lists 77 in its NIP-11 `supported_nips` may be polled in place of its subscription to chat. Busy is about two
envelopes a second for 60 s under one filter, and more if the filter is long. At least a third of all the relays stay subscribed. Every 2 s the client sends a
`NEG-OPEN` for the last few seconds, and fetches what it lacks with a `REQ` by id. Every 30 s, and when it subscribes again, the poll goes back to 60 s before the last such one.
If a poll fails, the client subscribes again and lists the gap. Nothing but chat is ever polled, and only while most relays tell the time.

| If the relay | The client |
| --- | --- |
| Sends no `EOSE` for a limit of 0 | Gets one, because each subscription also asks for an id that cannot exist |
| Gives fewer events than were asked for | Takes the page for the last if `EOSE` says `finish` (NIP-67), or the relay has given a longer one, or it has under 5 events. Otherwise it asks on |
| Does so, but has stated `max_limit` | Also takes it for the last under 16 events, and if its length is not a round number and it is over 100 or all of one second |
| Says only in a `NOTICE` that there are too many subscriptions | Takes those of the last round trip for refused, and lists what they missed at each new try |
| Limits the values in a filter | Names at most 2,048 addresses in each |
| Sends no `Date` | Offers it an ephemeral event that expires in 61 s (NIP-40) on connecting, unless most others have told the time. If that is refused for its date, the client bisects for the oldest date that is taken, and counts 60 s after that as the relay's time. Once an offer goes unanswered for 2 s, the rest are of kind 4747. It reads the relay once that is over, after at most 20 s |
| Sends no `Date`, and nor do most others | Lists an absence with no latest date, from 15 minutes before the last 100 to 200 envelopes came, or before it began to listen. After a restart it lists each channel and its mentions from 15 minutes before their marks. So a follower may be given posts from up to 15 minutes before it first followed |

### Bans that wait for their past

While a removal or a restriction by sitting staff waits for its past, the client [marks](../docs/reference/protocol.md#messages) the posts of any lower rank that it would silence.
The messages are judged once the ban is placed, or once sends go again, or once its signer is no longer staff. So a ban whose past never comes silences nobody for longer than the reader herself cannot send.

### Idle members

An [idle](idle-members.md) client takes control events from its primary every 3 s, and their ids from the other relays every 6 s. It shortens both by a random part of up to a twelfth, so that [all relays write together](../docs/reference/feeds.md#feeds). It syncs before it shows a message.
So does any client that has missed a timer by 250 ms, or has not run for 4.25 s, if no quorum has answered since, nor for 8 s. One that is not idle wakes every 4 s to notice that. A message waits at most 2 s for a sync, and is then marked until the answers come.
One that is asking to join is not idle in this sense. The ids of keys wait as long, unless it expects a delivery. An event that comes before its parents stays out of the fold for up to 5 s, unless it is a rotation or the client has something to show or send. Once it has waited for a batch, whatever any relay has announced is fetched.

While it watches channels and follows none, a client syncs with all its relays together, in a **beat** every 34 s. A round for edits and deletions brings the beat forward. Between beats the line is silent, but for control events, keys and mentions, and for polls of relays without alerts.
A dead connection is then found within about 50 s.

Staff behind four stewards take requests every 0.5 s, their ids every 3 s, and the ids of control events every 1.5 s. If they read no chat, they take control events as they do requests. They check the signatures of a request that any steward would grant only if it is unanswered after 3 s, or is not the first for its account.

### After a demotion

Members who are not staff take turns at the work that follows. Each waits a random time of up to 5 ms for each member of the community.

| Work | Longest wait | Done at once if |
| --- | --- | --- |
| Dropping the demoted from its filters | 2 minutes | They have sent 8 KB since, or a relay has to be read on a new connection |
| Listing their rotations, which may be void. Stored marks wait for this | 40 s | The client has a backlog, wants history, or lacks the past of a rotation by someone who is not staff |

### Replayed chat

A stream's chat is dropped if its envelope is dated more than 15 s before the time from which the client follows that address, provided that most
relays tell the time. So neither a refill nor a replay shows old messages as new. Feeds are opened with a `since` that keeps most of those from being sent.

## What a client keeps

The protocol lets a client [bound](../docs/reference/protocol.md#bounds-on-unused-events) two kinds of events: those that wait, and void ones that nothing cites.
Ours keeps about 16 MiB of the first kind, dropping the oldest of whoever has the most, and of the second 4 MiB
a signer and 16 MiB in all. Everyone who never held a term counts as one signer. Once caught up, it also drops the waiting events that
no sitting staff signed or cite, if there are over 256. What it has stored is loaded without these bounds.

A steward cites, in a merge, a void rotation that it has opened, since members may have sent under it, and likewise an event that made one channel before its term was found to have ended. It does so for at most eight of one signer.

A void event can become authorised later: when the demotion of its signer turns out void, say. A client that had no room
for it differs from the others until someone cites it, or it is fetched again as follows.

A dropped event may be the newest ban, which nothing cites. So once a client has dropped any event, it asks only for
envelopes by staff, and reads their newest again whenever the staff changes, including those that it has already received.
It does the same when it drops an event by sitting staff. A client that is still connecting sends nothing before that.

## Sending

A client seals a message only when all of these hold. Otherwise it queues it.

1. A quorum of the relays that the owner lists (a majority, unless the community sets fewer) has answered a sync within the last 8 s, and has
   shown, since connecting, the rotation that was then current. The time counts from when the client asked. An answer counts only once every
   control event that the relay named before it has arrived, from any relay. The first answer on a connection must also cover the staff as the
   client knows them once those events are folded. Otherwise someone who was removed while the client was away could bury that removal.
   After it starts, regains a quorum or was suspended for 8 s, the client also waits until every relay that is connected or connecting has
   answered in the same way, or for 2 s after the quorum had. The last of eight is not waited for if it ends its pages early and the other seven are witnesses. It is 10 s if two or more relays have yet to answer, and of those that have, at most three are not known to have restarted since the device was last caught up.
   Those 8 s must also have answers from `relays - majority + 1` *witnesses* (4 of 8), unless the community has set a smaller quorum. For the owner alone, the answers of every relay do as well. A witness has shown on this connection that it has
   something at the address of the genesis, or of the first list of relays while the genesis is the current epoch. A client that lacks those answers gives no relay either event, unless the owner has asked for a refill, or it is a steward that had them during that connection, or during that run of a relay with feeds. For any other relay, an envelope that she left at a random address stands for the run.
   A relay that no earlier list had also counts on a first connection made within 8 s of its listing, if half of the list before are witnesses.
   A steward who had them earlier on the same connection to that relay, with no event of staff waiting, first sends it the whole log from her disk, and then may.
   If most relays are no witnesses and all have answered, the owner's device goes on from its own log. It first needs her confirmation, unless it was running, had read those relays when it lost them, and met them again within 30 s.
   Signing a list of relays confirms those that are new to it, and a rescue also those that have answered. A confirmation is stored, and lapses for each relay once that is sound.
   While any relay is silent, a store is no witness if the log's last reset of its relay lies inside one of its outages, since another store served there then. Staff sign a reset for its return.
   A relay whose position has gone back on the same store, and that lacked the rotation, is no witness until the client has had such answers since, or the relay shows a later *word* of the owner's: her current rotation, at its own address.
   A member who lacks witnesses asks for that every 30 s, plus up to 5 ms for each member. The owner's steward answers at most as often, and only while she has witnesses.
   Nor is a relay with feeds whose [store](../docs/reference/feeds.md#positions) is not the one that the device last trusted, until the client has had such answers or the relay shows a *voucher* for that store by the owner. One by other staff, or by an earlier owner who is not banned, counts only once every relay has answered, since their own removal may be what the store has lost.
   A device that has trusted no store there asks the same of one that is dated after the owner first listed the relay, or whose date is for another store. It trusts one that has no date.
   Staff who have seen a store replaced publish one there, once they have such answers and the relay's log has been [audited](../docs/reference/protocol.md#comparing-relays). For the owner it is enough that the store has the heads of her log, but one that began as a backup she first refills. They check on each connection that such a store still has their voucher or hers. The owner does the same for a store that she first saw after the founding, once 7 of 8 relays have answered, and at once for a store that she founded the community on and whose date is later.
2. No rotation by sitting staff is waiting for its past, nor any event of theirs unless the log was whole and fresh within
   the last second. It also counts as whole at the moment when all that waited after a quorum's answer has been placed, if that answer is still fresh. Each signer gets one search of all the relays; after that their events hold nothing up until that past arrives.
   A waiting rotation of a scope that the client is in goes on holding that scope's messages (the community's holds all), though not staff commands, until `relays - majority + liars + 1`
   relays (7 of 8, or all of an odd number) have answered such a search without its past. Its *sponsor* must be sitting staff: that is its signer, or
   else the sponsor of the waiting grant that it acts under. It holds nothing once the sponsor's last counting rotation has a later `at`, or, if the sponsor is alone, the last by a senior.
   A search that finds nothing is repeated after up to 30 s, or up to 2 s for the 10 s after a new rotation by staff has come.
   A search goes on while it finds events that staff cite. But if the gap of one signer alone, other than the owner, has taken 12 passes, the client reads all their envelopes at the control address, and four searches later takes the past as denied.
   No number of answers ends the wait if the sponsor may demote, or is not *alone*. It is alone unless a waiting event in the rotation's past has another sponsor, is by other former staff, or demotes or removes a junior who may grant.
3. It holds the current epoch's key, that epoch is sendable, and nobody in its audience is off the roster because their admission turned out void.
4. That epoch is after every standing removal that any epoch it adopted earlier was after.
5. In a private channel, the channel's epoch is after every kick or ban, from the channel or the community, of anyone who may hold its key. The same goes for a leave, once the community's epoch is after it or the account has been back.
   The channel's stewards rotate at once, as does whoever put someone out of it, if they can. That rotation renews its addresses.
   If a message has waited 3 s for it, plus up to 5 ms for each member, its sender [deals](../docs/reference/protocol.md#dealt-rotations) the keys, and again after 8 s, doubling. One of over 300 wraps waits up to 1 ms more for each, and a large one is repeated after 30 s, doubling.
   So that those are rare, the channel's stewards also rotate once its newcomers would take 300 wraps. A newcomer who has asked twice in vain for the key deals after 3 s, plus up to 100 ms for each newcomer.
   Each other member who is online then waits up to 1 s for each member, and deals once more to link to the earlier epochs, unless another has.
6. Any list of relays by the owner that waits for its past keeps a quorum of the relays that have answered.

### Saving a message

A message is saved at three acknowledgements from different relays, or a majority of fewer than five. An acknowledgement counts only once that relay
has answered a sync that was asked at most 8 s before it, and only if no list that the sender holds drops the relay. The message is sealed afresh
if the epoch changes first, and then stays in the outbox until a majority has acknowledged it. Under a smaller send quorum,
all the relays in reach will do, if they are a quorum. A relay that rejects the message, or answers `error:`, is not waited for. Nor is any, after three more sealings that they were there
to take and did not, unless a majority was limiting its rate. If those that took it are so few that all could be liars (3 of 8), the message is *at risk*. It stays on the disk, and its sender is told.
Once more relays are in reach, one such message is sealed afresh every 10 s to 10 minutes, and the rest follow when any message gets through. Under a smaller quorum it is also sealed afresh if, within 8 s of its saving, the sender folds a rotation that
is concurrent with its epoch, or does not link to it: the sender may have crossed a partition. A member who is held up by a fork, or who publishes a rotation that no relay in reach serves,
leaves the rotation's past in packs at its address and its parents'. That is up to 256 KiB of a branch, or 40 KB if no fork is known. Readers who lack that past look at both. A steward does the same for her own rotation if a member asks for any of its past.


A message that has to wait is stored as *never sent*, and is not sealed until the disk has taken that back. Any other without a stored sealing may have gone out while the disk was full.
Staff publish again under their own key whatever they cite and the relays hold only in a stranger's envelope.

A new sealing has today's key and date, so the outbox keeps each message's last envelope, and in two cases offers that again as it is:

| Case | It is sealed afresh only if |
| --- | --- |
| It was saved in time, and would get another date | No relay lists the envelope, and too few to have saved it are unheard |
| Today's key opens to a member who may not read the earlier one, such as a newcomer without history | Its sender never saw it saved, and too few relays to save it list the envelope |

### Signing a rotation or a removal of staff

A rotation or the ending of a term is signed only after a quorum has answered a question put for the purpose.
If any junior of the signer has lately published more than 512 KiB beyond 16 KiB a second at the control address, in envelopes whose
signatures hold, the signer first stops reading them, and stops looking for their events' pasts. What it had not read is then void, and a flood cannot put off its author's removal.
Once the ending has waited 15 s, the same goes for a junior who has published over 1 KB a second and 64 KB on any stream, or whose newest 16 envelopes come to over 128 KB if any relay lacks feeds. The signer then also reads only staff of its own rank or above at the rotations, key and request addresses,
pauses its refills and comparisons, and connects afresh to each relay without feeds that has not been synced for 8 s.
Nor does the ending wait for a gap that has been open for 15 s and more than three passes, or for five minutes, or for a rotation that was queued before it. A change of relays does not wait for such a rotation either.

A steward rotates past a junior's waiting rotation whose sponsor is alone, 10 s after a majority has denied its past. It demotes a junior for three different rotations of one scope, each within ten minutes of the last,
for which this is due, or which it cannot open within 10 s though it is in the audience. A missing piece counts only if a majority has denied it. A waiting rotation that is dated over 15 s ahead, or 300 s if the relays do not tell the time, counts again every 10 s.

### Work that is given up

In slow mode, a client asks a quorum for its member's own posts of the last interval, under the newest 16 epochs, before it seals a post, and waits until the interval after the newest is over. It need not ask if it has followed the channel for that long.

A stored message without a sealing may have gone out just before a crash, or since a snapshot that the disk was rolled back to. If its audience has grown, the client first asks for its member's own messages under all epochs since it was queued.
It is given up if it is among them, and otherwise sent. A deletion is always sent.

A client that gives a message up reports it as *refused* only if this run accepted it and never sealed it. Otherwise it is
*unconfirmed*: it may have been saved, or never have left. One that the disk records as saved stays saved.

### Work that has waited

Messages, staff commands, joins, leaves, role picks and blocks share one stored sequence. Each item is stored with its *basis*: the heads of the log, and the last decision on its subject that the device had.
After a restart or an absence, a quorum is read for the log, the member's withdrawals and markers, and that subject. Unless it was given under 9 s ago, an item is then *held* in these cases. No clock decides any of them.

| Item | It is held if, outside its basis, |
| --- | --- |
| A message | its author left or was removed. A post or edit is also held if a kick or ban that it waited behind is held or void, and the target could read it |
| An edit, or a post that may have gone out | its author edited the post. If she deleted it, the item ends. It is also held if 60 s do not show the channel's amendments, or its earlier copies |
| A reaction | its author's last one with that emoji does the opposite, or 60 s do not show whether it does |
| A join, leave, pick or drop | the last marker asks for the opposite. Or it is not met, and the log has moved the member, other than by a steward's answer to a request that the device knew |
| A block or its lifting | the last choice is a lifting or a block. A held block applies on its own device |
| A staff command | the log has overtaken it, as below, or has given the name of its new channel or role to another. It ends if the log already says what it would |

A leave waits for all messages and earlier commands, a resignation for earlier messages and their calls, and a drop for the messages that need its role. A wish, a block, or a held edit or reaction is replaced by the next on its subject.

A staff command is overtaken by an authorised event outside its basis, other than one signed for an earlier command of the same queue. A kick, ban,
demotion, resignation or new invite is overtaken by the author's own signature of the same. The first four also leave out each target whom someone of at least
the author's rank has since [decided to keep](bugs/queued-removal-undoes-newer-decision.md). An unban, grant, admission, refusal or edit is
overtaken by anyone's event about the same account or field, but a grant that only lowers its target, from a term that its author knew of, gives way to equals and seniors alone. A rotation is never overtaken.
A command that names several accounts or fields is held only for those. A plain ban does not overtake a purge, any ban overtakes the reopening of an invite, and the giving of an open role is no decision to keep its holder.
The roles that go with a demotion, and the holders of a role that is changed or deleted, are worked out at signing. All the events of a command are signed, or none.
The member's own messages wait while a rotation, the ending of a term or a removal from a private channel is queued.
After a kick or a ban that was given offline, or took over 9 s to be saved, they wait until the key has changed. The client changes it as soon as one is waiting, or leaves that to a steward if it may not.

A decision that was signed in an earlier run, or over 9 s ago, gets a new envelope only after a quorum has been read. If no relay has shown it, or acknowledged a void one, and it has been overtaken, it is
[discarded](delayed-decisions.md) with all that was signed after it, and their commands go back into the queue. A list of relays or a hand-over is left out of the fold until then.

An event can also lie on a relay that is out of reach, and overrule a decision that is over 15 s newer when it turns up. For 30 days, any device of the newer one's signer then signs that again, unless anyone has decided the matter since:

| The newer decision | Is signed again over |
| --- | --- |
| A grant, with the kicks and bans of plain members that fell with it | Its signer's own demotion or removal |
| An unban, or the giving of a role or a private channel | Its signer's own ban or removal |
| A setting, but for the lists of relays and servers | Any edit of the same rank |

While a relay is out of reach, whoever discards a grant to someone who has since been removed also kicks them. The ending of a term is signed anew if it would void a later removal or restriction. A hand-over is dropped if the log has another or its heir is out, and signed anew if the owner has signed anything that it had not seen. A rescue, or the undoing of a theft, waits for no quorum.

A member publishes a [list of withdrawals](../docs/reference/protocol.md#payloads) for work that was cancelled or refused.
Whoever compares the community's chat also copies the newest 128 KB of each present or former member's lists, and takes the rest for junk.
Staff also publish each list in the first form under their member key, so that it is copied with the log. A device that has withdrawn anything reads them once on each connection, and gives that relay the names that it lacks.

### Spreading a rotation

Each client asks the relays for the current rotation, on every connection and after every change. It offers the rotation to
those that lack it, at growing intervals of up to ten minutes, for as long as that rotation is current. It reports a lockout
only once `relays - quorum + liars + 1` relays (or all, if that is fewer) have acknowledged or shown the rotation and each
grant that it acts under, directly or not. Here
`liars` is the largest minority. That is 7 of 8: any sender's quorum then includes an honest relay that holds it.

Anyone can publish at an event's address, so a relay shows an event only by sending an envelope that opens to it with a good
signature, or by listing the id of one that the client has already checked. The client asks for the newest 4 envelopes there by the event's signer (or by the key under which it published the event
itself), and if none will do, for the newest 4 by staff. An envelope of a rotation must carry the rotations address unless staff
published it. If a relay still lacks the community's rotation after it was passed on, and has not limited their rate, the stewards each try one envelope of their own, in turn.
A client that has passed the rotation on and still has no quorum publishes a copy of its own, and asks for that alone. A client passes on the signer's envelope, with those of the
grants that it acts under. Once the relay has shown the rotation, the client follows it with the newest 32 events in its past and its top piece, and a
steward also copies the newest 2,000 envelopes of the log and keys. If no relay serves
the rotation's envelope, the client makes a new one from its disk. It makes one such envelope for each event while it runs, and offers that same one to every relay
that needs it. If a relay refuses a copy as too old, the client puts it in a new envelope without the control address. Only a head of
the log goes to the control address again, in that one envelope.

Under a majority quorum, a client that publishes a rotation from its disk also asks the relay whether it has anything at each parent's address, after a random wait of up to 5 s.
If not, it asks the same 40,000 bytes further back, until it meets what the relay has. It then publishes those stretches as packs, oldest first and at 48 KiB a second, each once the relay shows the one before. Only the signed event counts as shown. After five tries of one stretch it gives up until the next connection.
It does likewise for a head of its log that is older than the stores of a majority of the relays, once a relay is a witness again. It then publishes the head too, and names it to the stewards.

Ten seconds or more after an event has become a head of its log, a client checks that more relays than can lie have announced or can show it. If not, it gives the others the staff's envelope that it came in. If it no longer has that,
it makes a new one and names the event to the stewards in a `Stuck` request. It then checks the event's parents in the same way, up to 64, and gives any older past as above. It checks its heads again whenever a majority of the relays may have been restored, which for a stock relay means any new connection.

## Publishing under a rate limit

Staff publish kicks and bans, unbans, admissions, current keys and earlier keys in batches. The first of each kind goes at once, and later ones
at most once a second (the next few kicks and bans after half a second, and admissions once in 1.5 s). For a minute after a majority of the relays has refused an event as `rate-limited:`,
batches of one kind are 5 s apart. Queued kicks or bans with the same reason and purge flag share an event, and so do queued unbans. The removal of a member of staff
never waits for a batch, and neither do removals that have another command queued behind them.

Each relay is offered the most urgent envelope first:

1. a rotation, its pieces, its steward's claim, and that steward's unsaved events in its past, oldest first;
2. other control events, but for admissions;
3. chat;
4. admissions, current keys and stewards' presence;
5. earlier keys, packs, precomputed cohorts, and events that members have asked for;
6. copies of former staff's events, and refills.

A removal that has waited 2 s goes ahead of all of those with the unsaved events before it, unless the relays are limiting our rate.

A control event is saved at a majority, of which as many must count as for a message, unless it sets the list of relays. An unsaved one gets a new envelope after 20 s if too many relays have rejected it or are out of reach. If they are only slow,
that happens after 60 s, when its date is too old for readers on stock relays to be sent it live. Pieces, packs and copies stay on offer
for as long as enough relays may still take them.

## History

### Gaps

A device stores what it may lack of each channel as gaps: a range of seconds and [a cause](../docs/reference/local-api.md#gaps). A channel starts as one gap. Each page replaces the gaps in its seconds
with those that it leaves, and a follower adds one when it passes over messages. No change is committed before the messages that it speaks of.

Following closes the seconds from its start until 15 s before its mark, but none for which as many relays as save a message are still lagging.
A page leaves its last 15 s open. If the channel is followed by then, following closes those too. A first follow within the next 100 s has them fetched in the background.

Every page, thread, pin, search and export is judged by these gaps. A search or an export covers a private channel that the member has left up to their removal, if the device has any post of it.

A page does not rely on following for the last 15 s, and fetches them.

A follower reports a gap if the relays that have lost what it had yet to read, with those out of reach, are enough to have saved a message.

While no page is asked for, the client fetches the gaps of the channels that it has followed or paged in this run, newest first and 200 messages at a time. It never fetches what nobody has asked for.

| Gap | Who is asked | First try | Longest wait between tries |
| --- | --- | --- | --- |
| Relays did not answer | Only those, once one is connected. Each is waited for until it has been silent for 20 s, or for 2 minutes | 4 s | 24 s if they could hide a saved message, or else 30 minutes |
| A follower passed over messages | Every relay | 4 s | 30 minutes |
| A key is missing, or junk is in the way | Every relay | 2 minutes, or 4 s after a key comes | 1 hour |

All of that together downloads 2 MB at once, and then 512 bytes a second, counting each envelope once.

A gap in the mentions is stored too. It is fetched from about 3 minutes later, in this run or the next, under an allowance of the same size.

If a gap lies after a post of a page, or after one that it quotes, the reader first fetches the channel's edits and deletions from when that post was written. Those have gaps of their own in the same table, so each second is asked for once.
A post stays unchecked if a later time is lost, uncarried, or under a missing key of its own channel.
Relays cannot tell reactions from posts, so for those it fetches the newest 512 messages in such gaps. Posts before the rest are marked. `read`, `thread` and `pins` fetch the rest too, and exit with 4 if that stalls.
For the quote in a live reply the app asks for edits at most every 30 s in a channel, and waits 1.5 s.

### Whether a date is whole

A message is saved by a few of the relays that were listed at its date. A list counts from 15 s before its edit until 30 s after the next, or 13 s if that only adds relays, and for as long as one of its relays is `leaving`.
A list or a store that ended in the past of a channel's creation, or of the reader's first key, does not count at all, whatever the dates say.
A relay is **accounted for** at a date if any of these holds:

- It has answered, from a store that it had then. A store began at the later of its own word and the log's last reset. One that began as a backup or a copy lacks the time since 30 s before that was made, and whatever its original lacked.
  A store that began while its relay was off the list has lost nothing of later lists. A new, empty store's word counts only once the community has a second member or a private channel.
- A tally has read it for that date, and the reader has found that tally's ids. A purged member's does not count.
- The owner retired it after a copy, and the relays that she then listed are accounted for at that moment. This does not hold for conversations, or for a relay that was lost or abandoned.

| What the reader finds | The date is |
| --- | --- |
| A tally by present or former staff who are not purged names an id that no relay gives, and that cannot have expired | `lost`, and asked for again later. The reason names the signer |
| A majority is on later stores, or as many as save a message are unaccounted for and one of those is gone for good | `lost` |
| As many as save a message are unaccounted for, and one of those is silent | `unread` and firm. So it is if a majority is empty and not yet refilled |
| As many as save a message, but a minority, are on later stores | `replaced`, which only warns. It is fetched again if the earlier stores come back |

The owner can accept a loss, which makes it a warning. That lasts while the relays that she then listed are accounted for at that moment, so it outlasts moves and refills, and covers nothing that is lost afterwards. She can also accept the loss of a key which only an earlier owner had. Nothing counts from before the channel was made, before the reader's first key, or that has expired.
A copy of a folder that cannot tell whether its original served on is believed whole only if it began before the community switched its format.

A page asks for the newest 8 tallies beside its messages, and then for the rest of its dates. It fetches by id whatever they name that it has not had. It waits for them for up to 5 s, or 30 s if it is not whole without them.
A search for edits or for a thread reads tallies only if it is not whole without them, and then only asks the relays to list the ids.
A page that holds a post by someone whom the log does not admit first asks the relays for newer control events.

### Epochs that a reader cannot open

The protocol says when an [attestation](../docs/reference/protocol.md#attestations) counts, and when an epoch is unused.

A rotation that a reader cannot open, whether it counts, is void or waits for its past, does not make a page incomplete if it is unused. In a scope of up to 1,000 present and former members that has had attestations from the start, neither does an envelope that names it. In any other, a change of relays copies such envelopes.
But a reader who lacks the current epoch's key takes no epoch that it is owed for unused.
A search for edits and deletions is whole only from after the last used epoch whose address the reader lacks, in any of its channels. Earlier posts stay unchecked.

A reader lists the rotations of former staff, but for those whose terms had ended a week before what it reads. Who had none that is void is remembered for 30 days, if all relays have feeds.
If any relay lacks feeds, a reader who lists the rotations of former staff also reads the newest attestations at their rotator addresses, until it has those of 16 members for each. It leaves out a member once it has eight of theirs, and doubts the pages of that term if six searches do not suffice. It folds the rotations in them.
If a signer has published too much for their rotations to be listed, in such a small community, a reader of history reads all the attestations at their rotator and appointer addresses instead.

### Reading traces

Senders leave [traces](../docs/reference/protocol.md#traces) on relays without feeds.

Once a community has had any staff but its owner, each page of history reads from those relays all the traces from 10 minutes before its start to its end, and a change of relays reads all that the former ones have. The grants and rotations in them are folded.
One whose past is missing makes the page incomplete if its grants lead back to present or former staff. After 64 KB of junk the search keeps to the members' keys, if they are at most 14,400. A page waits 1 s for the last of those relays, or until it is 8 s old if they are half of them. While they are as many as save a message it waits 10 s, and then counts them as not having answered.

In a private channel it also reads the standing traces of any earlier date.

A follower that has been away, or has heard nothing for 60 s, reads the traces of that time in its channels, with the same waits, and stores no mark meanwhile. It reports a gap if as many relays as save a message have not shown theirs, and one of them is connected. A relay that was out of reach is asked when it is back.
Before its mark for mentions passes an absence, it reads the traces of that time in its private channels and its [groups for mentions](../docs/reference/protocol.md#traces), with the same waits. A new device reads those from its first admission on.

## Direct messages

A client listens to the 100 [conversations](../docs/reference/protocol.md#direct-messages) that were last used, or to all that were used in the last two days, up to 1,000. A note wakes any other. It does not listen to a blocked one.
Their addresses are in the stream for chat, from the same mark as the mentions. The address of the member's choices is in the stream for mentions, and is searched only if that stream may have passed some over.
A choice is sealed again if a rotation from before it turns up within 30 s. If the stream has passed mentions over, they are looked through for notes, at most every ten minutes, in pages of 10,000 for as long as more relays than can lie have more. They are looked through again for requests that were dropped for lack of room, once there is some, at most every 30 s. Notes are judged once the choices have been read. A former member's counts if its envelope is dated before the removal. One from an account that is not yet on the roster waits for ten minutes. A client keeps 100 requests, and drops those of removed members first and then the oldest.

Only its two members can find a conversation's envelopes, so each keeps those of an open one on disk. Streams leave out signatures, so the other's are fetched again, at most every 30 s.
After a change of the list, or the restart of a relay with feeds, a client lists what the relay has of each conversation and gives it the rest. It seals its choices afresh, and adds a note if the last word was its own.
A relay without feeds is first asked, once on each connection, whether it still has the choices. The pauses before one relay is looked into again grow from 5 s to an hour.

Once a majority of the new relays is whole, it leaves a voucher for each conversation that is open or that it has written in. A page reads the vouchers before it searches, until it has both members'.
Where a channel would have a `lost` or `replaced` gap, it has an `uncarried` one if both were members then. A relay that this device has refilled while the others were in reach counts as if it had kept its store.
The gap is firm, and is fetched again, until both have vouched. In a conversation that is known to have begun later, or that awaits only someone who has been removed, it is firm for at most 30 days.

For 30 days after a change, or else once, a client also asks the retired relays for its open conversations, and for its choices if it came later. A relay counts if it still has the log. If too few are silent to hide a message, the client vouches for both members. So it does after wipes between which it was online, and for a conversation that it had whole after the other was removed.
A device that came after choices were left behind calls its list of conversations incomplete until it has fetched them so, or another says that it has carried them, or the member switches requests on or off. So does one that came after relays were added, if after 6 s it has not heard those which alone could save a choice before. Meanwhile it holds the request of anyone who was admitted before that change, and about whom it knows no choice.

## Junk

An envelope of chat is **junk** if it does not open, if its author was never a member, or if its author was removed and 64 KB of theirs have come already.
In history, a message that is dated before its author's removal is no junk, unless the author was purged, or was banned and the reader has had 32 MB of such messages in this run.
A reader starts with no write keys in its filters, so that a rotation changes none of them. It narrows them when junk turns up.

| Where | After | The reader |
| --- | --- | --- |
| Chat and mentions | 64 KB of junk. Up to 1 MB under one unknown epoch counts only after 4 s, since its rotation may be late | takes only what is in time under the write keys that it knows, for the rest of its run. It drops a replaced key when it would drop a former address: once every relay has been read, 30 s after the last of them came within reach. If the unread ones were enough to save a message under an earlier list, it keeps the address, but drops the key after 10 minutes and reports a gap. Until then it reads that key's late writes last, within a budget for each relay |
| The same | over 48 KB a second of junk that is in time, from more relays than can lie | takes only ids, within a budget for each relay, and listens apart for the envelope keys of staff and recent speakers, as `authors`. Junk under such a key counts against its member only if the envelope's signature is right. This ends 60 s after the junk |
| History | 64 KB of junk | names the write keys |
| The same | 64 KB more under those keys | takes only what is in time or in a list of copies, until its budget allows another try. It leaves out a minority of relays that have junk even in time. Then it asks the relays with feeds for the envelope keys of the scope's present members, and of former ones who were not purged, in every epoch that it may read, as `authors` and with no write keys. It leaves out a minority that have junk under those keys too. If there are over 14,400 such keys, it first reads through the page's late envelopes, for 5 s, 16 MB or the size of the keys. It leaves out a write key whose junk has cost more than its epoch's envelope keys would, and then asks for those alone. If that is not enough it asks for 14,400 at a time, from the epochs nearest the page, and begins no batch after 15 s. Then, or if it lacks an epoch's secret, it counts those relays as not having answered |
| Signs of life in other channels | | always takes only what is in time |
| Searches for control events and keys by any author | 16 KB of junk from each of more relays than can lie | asks for the staff's envelopes alone, until its budget allows another try |
| Requests, for staff | 64 KB of junk | takes only ids, within a budget for each relay, and listens apart for the write keys of live invites and of the newest 16 epochs, and for staff as `authors`. It leaves out a key once 64 KB of well-signed junk have come under it |

The budgets are in `crates/client/src/limits.rs`, and [the threat model](../docs/security/threat-model.md) says what they add up to.

## Stewards

A steward claims a rotation only once it has read the log. It makes 384 wraps at a time, and reads and sends chat in between. A batch's time counts from when the last rotation was begun, so a slow one does not delay the next. For another steward's, the oldest removal that it missed shows that time, up to 15 s back. Two batches are still signed at least 31 s apart.

A leave from a community, private channel or role is rotated out at once, but no sooner than 42 s after that scope's last rotation. Above 14,000 members that time is 3 ms for each, up to two minutes.

### Cohorts

Beside those that it [may not reuse](../docs/reference/protocol.md#making-an-epoch), a rotator replaces every cohort above a member who is new or has reported rubbish, and all
whose makers are no longer staff. It loads at most 4,096 cohorts and members, plus 4 for each on the roster, and
keeps nothing of a forest that is larger. It waits for them while they keep coming, with 4 s between pieces and 30 s in all. Meanwhile it runs two searches for pieces at once, and one more for each stock relay.
If someone is kicked or banned while a deal is being saved, it makes their cohorts again before signing, at most twice. It does so for a deal of up to 16 pieces within 5 s of beginning, and for any deal that has missed only one or two removals if that should take at most 5 s.

Cohorts can be **precomputed**: made and saved with no rotation, for a later one to reuse. Our first steward does so for
every 100 members who have come or gone, in communities of over 1,000. It publishes only the pieces below the top one, and
rotates within ten minutes. Members keep the newest 96 KB of what they are pushed, and fetch whatever else they turn out to need.

### Invites with a limit

Whoever admits by such an invite first saves a [claim](../docs/reference/protocol.md#payloads) to places for her applicants, and then reads a quorum for the claims of all who may admit. She signs for those who fit beside them, and releases the rest.
An approval that does not fit whole is refused. If its claim has the lowest name, it first waits up to 7 s for the others to give way. A steward tries again after 1 s, doubling to an hour.

A claim never lapses, since its admission may still be on its way. Anyone may use its place for the same applicant, and stewards take those applicants first.

### Old requests

A device of the staff stores the unanswered requests to join, to leave and for roles, with the time up to which it has read. It pages back to that time if it is over a week ago, or if the stream may have been cut short.
It forgets the stored ones if a relay has since expired what came after them, or the list of relays has changed, and then reads all that the relays hold.
It reads 48 MiB at a time, which is about 40,000 requests, and only then answers a request to leave that is over a week old. If more relays than can lie have more, it goes on after three times as long as that took, and at least 30 s. It stores what is left with the retractions that it has read, and its next run goes on at once with 8 MiB.
A device that stops meanwhile does not read the rest.

### Readmission

An account that the current epoch left out because of a removal needs a new epoch when it comes back. Once a steward has seen
one come back, it admits no more of them unasked for 38 s, and then admits all who wait together. Those whose last removal
was a ban wait only 12 s, since each of their returns takes an act of staff. So do newcomers who get no history. Only someone who may rotate admits any of these. Other staff ask a steward who may both admit and rotate, every 10 s, and are refused if none is online.
Such an admission is kept back for up to 3 s, so that it goes out with its rotation. A sender who has it without that waits for a rotation, if its signer may make one.
No request to join or to leave is granted until a quorum has shown its requests, and so any saved retraction.

### Copies of former staff's events

Staff can have relays delete their own envelopes (NIP-09). So whoever demotes or removes a signer who then has no term publishes that signer's events again under
their own key, each at its event, loose and archive addresses. They do the same for any former staff whom that signer had demoted,
removed or appointed, and so on. The owner does it for earlier owners, and for the successions. Only events that are authorised, or in the past of one that is, are copied. The void events by others that those
lead to are copied with them. If any relay lacks feeds, a rotator other than the owner also copies the events by others that its rotation cites, directly or through its own.

A steward publishes an event again for a member who is stuck on it only if the log cites it, and once in a run. If it is packed, or two stewards have had their turn, the steward first looks whether a majority
of the relays has an envelope of it by sitting staff. If they lack both an event and its parent, it packs that whole past again.

## Refilling relays

Members [compare the relays](../docs/reference/protocol.md#comparing-relays), and leave marks that say how far.

No relay is offered what it has [expired](../docs/reference/passes.md#what-expires). A refill copies an envelope of chat unchanged, and only if it opens to a message by someone who is or was a member of its scope. The copier first
fetches the keys of that epoch, for up to 30 s. If it cannot open an epoch, that epoch's write key will do. A refill copies any other envelope only if
it opens and present or former staff or the recovery key published it, and it holds no event that the steward lacks. Present staff's envelopes may hold any.

A relay without feeds that lacks any chat from a page of a comparison is first given all the members' traces from that page's time. Any relay that lacks chat is also given the attestations of the epochs that the copier cannot open.
If the copier can find no chat at all in a scope, every relay is given both.

A client **looks** at the marks after any relay has connected, and every ten minutes. The first steward of the scope waits 0.5 s, and the second 10 s. Anyone else waits 5 s,
and up to a second more for each member of the scope, to at most an hour. In a scope of more than 16, they also do nothing while any relay shows a mark from within that
spread (but at least one minute and at most 30), and whoever is at work renews the marks on every relay twice in that time.
Each address secret is asked about under its own write keys, 512 addresses at a time, while the pages are near its dates. A comparison of all history also asks it once for any other dates. What is sent counts against the budgets below.
A steward who began as the first or second, and then hears of two ahead of it, stops and counts as anyone else. After a page that no relay lacked, a comparison
that nobody asked for rests four times as long as the relays took to list it, and at most 2 s.

- A relay whose marks end before the present connection to it began is compared from 30 s before their end. It is 300 s if the relays do not tell the time, and 60 s more for the log.
- A source that a relay's marks leave out is compared with it when it is in reach, again and again at waits that grow to an hour.
- The marks of a relay that has stayed connected move on to the present, after a comparison that stops at the first page of which nothing is lacking.
- Anyone but the first two stewards downloads at most 128 KB of junk, unless the relay's marks are behind the others'. They then ask only for the members' envelope keys, 14,400 at a time, and leave out a key that has
  signed 64 KB of junk. If those were not all the keys, they write no mark. Where there are more than 14,400, they first go on through the junk until it has cost as much as the keys would.
- Anyone can publish an old mark again. So a mark's `audited` sources are believed only if the relay cannot have lost its disk since: the mark names the relay's present [incarnation](../docs/reference/feeds.md#positions), or on a
  stock relay is dated after the reader's connection began. For any other source the relay is **audited**, which is a comparison of all history. After a first 4 MB for a steward, 1 MB for a member of a private channel and 32 KB for
  anyone else, an audit downloads 128 KB a second for a steward and 8 KB for others while it finds nothing lacking. Its progress is kept on disk, and the next run goes on from there before it begins again at the top.
  A member leaves a stock relay whose marks are under two minutes old until its next look.
- Every ten minutes, as much as that first amount is compared from a random date. Stewards and members of private channels then compare eight small pages at random earlier dates. All go on while they find something lacking. If the relay lacks
  more than one envelope in 50, or lacks the start of the log, or its positions show a loss, its marks are ignored and it is compared in full.

If a member who is not staff has spent more on envelopes that turn out to lie beyond a page than a listing would cost, the page is listed again down to its last second, and the rest of those are left for the next page.
Among relays that serve [in bulk](../docs/reference/feeds.md#bulk), pages double up to 8,192 ids and batches up to 4,096 envelopes while they are quick, and each envelope is sent on as soon as it has come.
One that lies beyond its page is copied at once if the targets have listed past its date. A fetch doubles while it takes at most a round trip and 100 ms.
The copies on their way to a relay grow from 64 KB to 1 MB while some answer in each round trip is at most 30 ms later than its quickest. After 10,000 copies, one source lists everything once more, to give the total for the progress that is shown.
A comparison copies [tallies](../docs/reference/protocol.md#tallies) with the chat. From relays with feeds it then copies by id whatever else a member's or former staff's tally names.

### Tallying

A **round** lists a span of time on every relay, opens all that is listed, and copies what most relays lack. It claims dates that are 30 s old, or 300 s if the relays tell no time.
After a change of relays or stores one round claims up to the present, and the next reads those last seconds again.
It claims none that a relay's store began without, unless the owner has accepted their loss, and none in which an epoch that it cannot open may have been used.

| Who | When |
| --- | --- |
| A scope's first steward. Above 64 public channels, the first four divide them | Every minute, or up to every ten while many channels are silent. The first round of a run reads at most 4 MB, newest first |
| The same, and whoever has filled a relay | For seven days after a change of relays or stores: as soon as the second of the change is over, again when it is 30 s old, and then for all earlier time in which enough relays to save a message are unread |
| Any member of a scope of up to 16 | The same, if she finds no tally from after the change |
| The owner | Before she switches the format, and at the end of a change that only adds relays |

- A silent channel's tally is signed when it next speaks, after such a change, or after a day.
- A device keeps its last 16,384 tallies. If most relays lack the last, it publishes them all again.
- A copier announces a message that is over 15 s old and that most relays lacked, though they have lost nothing. So does a follower whom most relays send one that is over 300 s old, or on stock relays one whose date she has tallied. Whoever meets an announcement reads that time again.

### Resets

Staff sign a [reset](../docs/reference/protocol.md#extensions) for a relay with feeds whose store is younger than its place on the list, and for a stock relay that lacks the start of the log, unless it was added within the hour and has yet to be filled.
A reset can be undone only by naming its entry, and only while its relay is listed.
Staff give a stock relay the start of the log only after its reset. Other members give it without a reset, unless relays that are out of reach may be all that still have some message.

## Moving without a quorum

An owner may change the list without a quorum. The client first syncs with every relay in reach, of which there must be one, and searches for any missing
past. It then signs the **move**: a list in which every old relay that goes is a former one. It offers that to the old relays for 2.5 s, saves it on the new ones, and
refills those from the old ones and from its own disk. A client that holds the move follows it once it has read the relays in reach, or at once if there are none.

While the list names former relays:

- Every client asks the listed relays for each event that is neither before nor after the list's edit, and is a head or in the past of one. It passes on any that a majority
  lacks, from a former relay or from its own disk, and names the heads among them in a "stuck" request so that stewards fetch them. Members leave this to staff for events that a head
  after the edit has in its past.
- The first two stewards ask each former relay for that edit, and offer it at growing intervals of up to ten minutes. One that lacked it is then sent the newest 2,000 envelopes of the log and keys.

An event that a client republishes from its disk goes to the control address only if it is a head, a current epoch or the list's edit. Any other goes to its event, loose and archive addresses.

## Files

### Transfers

| Step | What a client does |
| --- | --- |
| Retention | If all three state a `file_retention`, the file is also offered to the servers that keep files longest |
| A slow upload | A further server is tried beside one that is 5 s behind 8 KiB a second, or takes over twice as long as the first to finish and a second more than it |
| Download | `GET /HASH` from the first. The next is tried when one fails, gives anything else, or is 1 s behind 1 MiB a second. Of several that are slow, the furthest goes on |
| Giving up | A server that is 30 s behind 2 KiB a second, or takes 15 s to begin an answer |

### Changing servers

1. The owner's client uploads a test file to each new server, reads it back and deletes it. No `get` token is ever sent, so a server that wants one fails.
2. It reads all the history that she can afresh, and gives each file to as many of the new servers as should have it. That includes hidden posts and deleted channels, which an undo can bring back. A server that says that it has a file must give all of it, undamaged. If this fails, nothing changes.
3. It changes the list, and copies what was posted meanwhile. The list comes with a [flag](../docs/reference/protocol.md#extensions), or before the switch of format ends in a newline. That makes the servers that it replaces **former** ones. They are read after the listed.
4. A member of each other private channel copies its files, publishes a receipt, and [lends](../docs/reference/protocol.md#changing-relays) the owner its text keys. Her client then checks each file in that channel's notes, and copies what is lacking.
   Before she retires a server that has a file, one of the copies that stay is her own, since any other's uploader could delete it.
5. It gives the list again without the flag. That retires them, and only then may they be switched off. Step 4 stops with an error once no receipt has come for 20 s, and can be given again. None is needed if all the old ones say that they hold no files.

A change of relays copies files in the same way before it retires the old ones. If servers are listed, it does not retire a relay that is one of them.
A file that every old server has lost or altered is counted as lost, and stops nothing, even if a server that stays is out of reach. A server that answers 404 or 200 to everything counts as out of reach. A change is refused if the oldest file is older than any server that stays keeps files, and one that goes keeps more. `--anyway` gives up whatever is owed, with a warning, and a download of such a file fails.

| Files of | Who copies them |
| --- | --- |
| Channels of which the owner has every key | The owner, also in a rescue. A running client of hers takes up a change that is unfinished after two minutes |
| Public channels, if she lacks their early keys or a thief's | One of the staff, with `moot servers copy`. She checks the noted files too |
| Other private channels | A member who has every key: unasked from 8 s after the change if no other has, or with `moot servers copy` or `moot relays copy`. The owner checks the noted files, and takes any member's word for those from earlier releases |
| Direct conversations, queued posts and drafts | Their author's devices, and in an open conversation the other member's. A running client does it at once, and a command for up to 5 s at its end |

The last kind holds up no change, since the owner cannot know of it. Those devices ask any server that was ever listed. While one that may have a file is out of reach they keep trying, each command warns, and `moot servers copy` fails. `moot servers copy --anyway` ends that. After a change, each device reads back one copy of each of its conversations' files, and replaces it if none is sound. A command spends up to 5 s on that, and the next goes on from there if the server takes `Range`. `moot servers copy` checks every copy.

### Refilling files

Stewards look after all the files of their channels, by the notes where they cannot read the posts, and other members after their own. Short commands do neither.

| Step | What a client does |
| --- | --- |
| Sample | `HEAD /HASH` for the files of the six newest stored posts that have any, and of six at random. The first steward does that every 30 s, the second every 2 minutes, and a member every 4 hours. A first steward who knows too few files fetches history for 2 s first: each time if servers are listed, and otherwise ever less often, down to every 16 minutes |
| Spot check | One of those files is read back from each server that says it has it: in full up to 256 KiB, and above that its first chunk or now and then all. A server that fails must show every file for the next hour |
| Start | When a sampled file has too few copies, or a relay has lost its disk. The first eight stewards then go in turn, since the first may lack early keys. A server that is only out of reach starts nothing |
| Refill | A steward fetches all history, and with it the deletions, and the notes if she lacks some keys. Each file is then copied until three servers say that they have it. That is tried again until it succeeds, also after a restart |
| Expiry | A server is not given the files of a post that is within a day of the `file_retention` in its NIP-11 document, or older |

## Checkpoints

A voucher's steward reads the manifests every 10 minutes, and when the warrant or the base is affected. It objects to a voucher whose offer its own log does not bear out. Nobody can object to the owner.

| It makes a checkpoint when | But |
| --- | --- |
| Newcomers have none that they would take | Each steward leaves 30 s to the one before it |
| The log has grown by 256 KB since the base | At most hourly |
| The checkpoint is **spoiled**: sitting staff have signed an event that is dated after the base and cites its past | At most hourly. The steward's log names the signer |
| The owner turns checkpoints on, or does so again | |

It prefers a base that is a day old, then an hour, a minute and 3 s. It rotates if there is none, and makes nothing during a change of relays. A majority of the relays has the parts before the manifest goes out.
A browser vouches only as its owner turns checkpoints on, so a community needs `moot` running for one of its vouchers.

| Question | When it is asked |
| --- | --- |
| The founder's newest 4 warrants, or an heir's once a succession is known | Beside the first search for packs, so a community without checkpoints waits for nothing. A warrant stops that search |
| The genesis, the successions, and the vouchers' newest 8 manifests | On the first warrant. If there are 8, manifests are asked for again without those who signed them |
| The parts | Once a quorum has answered: the voucher's own from relays with feeds, and then any voucher's from all. No offer is taken before the slower relays have answered the rest |

The device begins to verify after a minute, at 32 KB a second and for at most a quarter of the time, and resumes after a restart. It looks for objections every 5 minutes meanwhile. It goes at full speed:

- on `moot verify`, or a command or page that needs the whole log;
- if the member is on the staff or in a private channel, or her request to join has had no answer for a minute;
- if the checkpoint says that she is banned, or that she is no member though she has not asked to join;
- if her voucher is removed, or another objects to him. If he was out before she had caught up, her messages are held until she has verified;
- if the relays do not show the rotation that her link names;
- if the checkpoint is spoiled, or they do not show the past of an event of the staff. Her messages are then held until she has verified.

Verifying makes the checkpoint again from the log, and compares digests. If they differ, or the base is in no log, the device names the voucher, goes by the log, and fetches its channels again.
If a quorum denies the base's past for a minute, it goes by as much of the log as there is. It names nobody while that log lacks the warrant, or other staff's events wait in it.
Last it lists the [buried removals](../docs/reference/client-policy.md#buried-removals-and-rotations) from before the base. Messages wait for that only if it went at full speed.

## A member's devices

| A round starts | With other devices | Without |
| --- | --- | --- |
| At the start, and when the name, a setting, the communities or their relays change | At once | At once |
| When a relay has restarted, or is back after a failed visit | At once, on that relay | The same |
| When the member comes to the app or leaves it | 5 s after the last round | 10 minutes after it |
| When another device has beckoned | 2 s after the last round | The same |
| When a mention has been read | 2 s after the last round, on that community's relays | Never |
| While a mention is unread | 4 s after it came, and at doubling gaps of up to 10 minutes | Never |
| When anything else has been read | A minute after the last round, on that community's relays | Never |

The round after a community is removed also visits the relays that listed it, once. One that misses that keeps its old list.
An app that nobody uses makes none. A device opens each listed community that it has never had. If it cannot reach one that it has, it tries the relays in the list.
It drops one that it has only from the list or a backup, once that has left the list and the member is out of it.

A command that posts first makes a round of its community's relays if the home knows of another device, if the newest beckon has another date than its name, or if its name is not the one on the member's latest stored message.
It waits up to 3 s, and then uses whichever name was chosen later. A name that was given to `init`, or set on 0fc936e, stays unless the member joined under it or the app has run since. `moot name` itself connects to no relay, so the next command in each community makes that round.

## Bounding the search for buried removals

A [packed merge](../docs/reference/protocol.md#packs) bounds that work. The client lists from 30 s before the last one, on each connection on which something may be buried. Each device also lists, once, the earlier envelopes of the staff for whom that merge does not speak.
It speaks for its signer, and for her juniors if she may unban, admit and edit channels. It is ignored if she is no longer staff, or if it is dated over five minutes ahead.

A relay that is too slow, or a signer who has published too much, is listed afterwards, while messages go out. The first two stewards also list all the staff from before the merge, whoever signed it, and cite what they find.

## Sealing a message again

| Case | It is sealed again only if |
| --- | --- |
| It was saved, and would get another date | No relay lists the envelope, and too few are silent to have saved it |
| Today's key opens to someone who may not read the earlier one, such as a newcomer without history | Its sender never saw it saved, and too few relays list the envelope to save it |

## Gaps in the background

In the background, our client tries again for the gaps of the channels that it has read in this run. That is slow: 2 MB at once, and then 512 bytes a second, with up to an hour between tries.

## Asking relays with feeds

- Wait for at most one request of each priority on each relay. A slow relay then gets no more load, and a relay that stalls holds up only its own answers. Ours asks for up to three more pages of history beside one that has brought nothing for half a second. After a reconnection, a second stream of control events closes its gap at priority 5.
- Ask again only after 4 s with no sign of an answer, or 8 s for priorities 2 to 7. Double that wait each time, up to 16 s, and keep it above three times what the last answer took. One slow answer beside a slow sync may have met a stall, so by itself it no more than doubles the first wait.
  Connect again if four requests have been given up and a fifth is due, or if the relay answers a `SYNC` and not an earlier one.
- Ask for chat to be acknowledged at once only by the three relays that were quickest with the last message, and let the others defer for a second.
  Ask all of them while anything else, or a burst of chat, awaits an `OK`.

## Lanes

- The first community of a home dials a relay, and the others join its socket. With one community the wire has nothing of lanes.
- A community never returns to a socket that it has left. It dials a new one, which later ones join.
- Two homes never share a socket. Nor do the short connections for a member's [devices](../docs/reference/devices.md).
- On a relay without lanes each community has its own socket. At a start, all but the first wait to learn that.
- `moot connections apart`, or **Connect each community separately** in the app's settings, ends the shared sockets and opens no more. It holds for that device.
