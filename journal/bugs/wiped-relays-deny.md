# A wiped relay's word that something does not exist was believed

**Found by** a model that read the code for the causes of other bugs.

**How it showed.** Of the two relays that held a cancellation, one was wiped and one was down. A home that was rolled back then signed the cancelled ban.

**Cause.** The search counted a quorum of answers, whoever gave them. So did the search for rival claims to an invite's places, and the count of denials that are held against a rotator.
A search that could not be started counted as answered by every relay, though no filter is large enough for that today.

**Fix.** The first two ask `Core::has_heard_enough`, and denials count only from witnesses. A search that cannot start has no answers.

**Cost.** Queued work waits for witnesses, as sending it does anyway.

**Test.** `hostile::queued_work::a_wiped_relay_does_not_say_that_nothing_was_cancelled`. The other three were fixed by reading, and not reproduced.
