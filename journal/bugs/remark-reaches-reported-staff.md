# The remark on a decision reached the staff whom it was about (fixed)

**Found by.** [Reading](../attacks-on-lanes-copies-and-reports.md#only-read). A test has since shown it.

**How it showed.** An altered client reported a moderator to all staff, or named her peers as readers. An admin resolved the case with a remark. The moderator could open that with the staff's key, and so could her peers.

**Cause.** A decision went to the readers that its reports named, and so the reporter chose who read the remark. Only the subject's own name was struck out, which does nothing when the list is empty and means all.

| Option | Verdict |
| --- | --- |
| Ignore a report about staff that names the wrong readers | An honest one does so if its subject was appointed later, or the staff have changed |
| Send the whole decision to the seniors alone | Whoever else has the report, such as an admin who is appointed later, would see the case wait for ever |
| **The ruling to those who are named, and the remark to those of them who rank above the subject** | Chosen (`reports/drafts.rs`). Seniors get both entries, and are shown one |

**Cost.** One more envelope, and only when a report names someone who may not know of its subject.

**Test.** `hostile::reports::readers::a_remark_on_one_of_the_staff_…`.

**What is left** is in the threat model, as before: staff can open what was filed about them while they were members.
