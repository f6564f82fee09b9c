# A queued staff action was set aside for an older one

**Who found it.** A model that tested the core under load and faults, on real processes.

**How it showed.** The owner's line failed as she set a topic. Offline, she queued a removal from a private channel and then a post in it. An admin set another topic.
When her line returned, the removal was set aside as settled by the member's *earlier* admission. The post went out, and he read it. A ban or demotion of a moderator, and a lockdown, were lost in the same way.

**Cause.** A job stores the newest events of the log to say what its author knew. That was the unsaved topic alone. Once the topic was discarded it had no past, so the whole log counted as newer than the job.

**Fix.** A job also stores the parents of every unsaved event that it knows (`Known::anchor`), so it outlives a discard by any process of the home.
The same goes for a job that is taken back from a discarded event while an earlier one is still unsaved, and for stored jobs when they are taken up, as those of 0fc936e are.

**Cost.** 32 bytes in a queued job's record for each event that was unsaved then. The format is the same.

**Test.** `hostile::old_decisions::what_is_queued_behind_a_discarded_decision_is_not_settled_by_older_ones`.
