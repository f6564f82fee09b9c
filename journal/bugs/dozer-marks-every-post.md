# Beside four silent relays, a member who had dozed marked every post

**Who found it.** A model that tried dozing in a calm log, which made `patience::a_hung_relay_and_mute_liars_*` fail. The fault was in 7224acf9 too, for anyone who dozed in a wave or was idle.

**How it showed.** Three liars answered no sync, and a fourth relay hung. She had the rotation and the post within a second. But the post was marked `unsynced`, so it was folded and notified nobody, and so was every later one.
Each also came 2 s late, long after she had woken. A member beside her who had never dozed showed them all at once.

**Cause.** Chat that may have overtaken a ban waits for a sync. It was marked until a quorum answered, and four of eight are no quorum.

**Fix.** After the 2 s, more relays than can lie are enough (`Core::has_answers_for_chat`). One of them is honest, so her line works, and every honest relay that can write has had time to send what it held.
Only an even number of relays is affected, since otherwise the two counts are equal.

**Test.** `herds::a_member_who_dozed_through_a_wave_shows_posts_while_half_of_the_relays_answer` failed before. With five silent relays it still requires the marks.

**Cost.** A post is shown unmarked if three liars and one honest relay that lacks its author's ban answer, and the other four take over 2 s. Before, that took one more honest relay without the ban.

**The fix counted wiped relays.** A model that tested it from outside found that, before any release. A purge was saved on five relays, one of them was wiped, and a paused reader's lines to the other four stalled.
She was shown the purged post as new, with its mention. The four answers now count only if their relays have kept their disks, and the post is marked again. Only the tester's script shows it, and no test.
A liar in place of the wiped relay should still do it, which is the cost above.
