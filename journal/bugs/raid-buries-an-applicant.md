# Requests vanished behind a raid, or after a week

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** An applicant was no longer listed after 2,100 others had joined, or after eight days (`applicant-vanishes-after-a-week`). Leaves and picks lapsed in silence too (`leave-lapses-after-a-week`, `queued-role-request-vanishes`).

**Cause.** Staff read the newest 2,000 requests of the last week, and stored none. A member's client dropped a pick after a week.

**Fix.** A device stores the unanswered requests with the time up to which it has read, in one record, and pages back to that time. An old leave is answered only once everything after it has been read, and by a device that holds every request key, so that its retraction is read too. A pick is listed by `moot outbox`, and repeated until it is answered or overruled.

**Test.** `hostile::old_requests`.

**Cost.** One write at each start that finds a new request, and then at most one in ten minutes. A new or upgraded device of the staff downloads up to 48 MiB of requests, once.

**A larger flood** was cut off at 48 MiB. A device that keeps running reads on in rounds of that size, with a rest of three times as long after each. Without the rests, picks and declines would wait for the whole flood.
A lying minority gets one more round at most. The test is `a_raid_of_any_size`. Three earlier tries with 80 to 150 MB of requests that do not open, from one key and from many, all listed the applicant.

**What is left.** A device that stops between rounds, as a command does, does not read the rest, and only a warning says so. Relays that expire chat expire requests too. Either way the applicant asks again when her client next runs. `nor_does_it_for_a_device_that_stops` is expected to fail.
If the stored time did not move until all was read, each command would download 48 MiB again.

Reading the rest in a later run was designed and not built. That run has forgotten the newer retractions, so it would grant joins and leaves that were taken back. It needs the retractions stored too, which a flood can make as many as it likes.

Seen once and not traced: 100 junk envelopes of 10 KB under an invite's write key kept its applicant off a restarted steward's list for 60 s.

## Later

The unread span is now stored, with the retractions that have been read. The objection to that was wrong: a running device already kept only the newest 20,000 retractions, so storing those is no weaker, and takes at most 0.8 MB until the span is read.
A later run goes on with 8 MiB, so that short commands get through a flood between them. Until then `applicants` exits with 4. A first version cut that round off in the middle of a page, and lost the span when one page was larger.
Picks of roles in the span are passed over, since a later drop may have been forgotten; their members repeat them. The tests are `nor_does_it_for_a_device_that_stops` and `short_runs_read_a_flood`. The 60 s case is still not traced.

## The 60 s case, traced

It happens every time on our relays, and was worse than 60 s. Once 64 KB of junk has come under an invite's key, the keyed stream leaves that key out. Its requests then come only by the open stream, at 1.5 KB a second from each relay.
But the keyed stream alone said that the requests had been read. So a command listed no applicant and called that whole, and each run began at the newest junk again.

A key that is left out is now paged once, from the checkpoint, in the backlog's own rounds (`steward/backlog.rs`). Until then the requests are unread. Paging the whole address would have been simpler,
but a member who floods under each new epoch's key could then have had staff download a quarter of an hour of junk at every rotation.

**Cost.** Staff download the junk that is under that key when they notice it. A flood that goes on afterwards still costs only the budget, and still delays that invite's later users, as the threat model says.
The test is `nor_does_junk_under_the_key_of_her_own_invite`.
