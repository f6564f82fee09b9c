# A steward who stopped after an admission held all chat

**Found by** a model that read the journal for faults that the documents lacked.

**How it showed.** An admission without history holds public chat until its rotation. It was withheld for 3 s, so it went out alone if the keys took longer, or at the next start. If the steward then stopped, chat waited for someone who may rotate.

**Fix.** The signer withholds such an admission for as long as it lacks its rotation, up to a minute, and after a restart too. With a decision or a rotation behind it, it still goes after 3 s.

**Test.** `hostile::unpublished::a_steward_who_stops_after_an_admission_holds_up_no_chat`.

**Cost.** While a slow rotation is under way, a second steward may admit the same newcomer and rotate too. That was not measured.

**What is left.** The two are still two envelopes, written together. A steward who stops between them, or after one of those waits has run out, holds chat as before.
`hostile::open_bugs::a_steward_who_stops_between_an_admission_and_its_rotation_holds_up_no_chat` is expected to fail.
