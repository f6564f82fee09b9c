# A relay that ended its pages early was asked for them for ever

**How it showed.** In a trace of `return-after-200-epochs`, each member asked one relay for the same 17 control events several times a second, and never counted that relay as read. So each start waited 2 s for it.

**The cause.** A full page of the newest events is asked for again with 16 more, if they are all dated within 5 s. A relay may end an answer early, and the client judged only the last answer of a page.
An answer of one event always looked like such a burst, so the page began again with 17, and ended the same way. The authors of a page were miscounted too.

**The fix.** All the answers of a page are judged together.

**Test.** `hostile::round_trips::a_relay_that_ends_its_pages_early`.

**The cost.** None.
