# The checker passed a page with holes

**Who found it.** A model that tested the client from outside found [pages with holes that called themselves whole](lagging-follower-gets-whole-pages.md), which the lab could not have told from honest ones.

**How it showed.** It did not. And when `retrievable` broke, nobody could say whether the page had admitted that it was partial.

**Cause.** The checker asked only whether a reader was ever shown a message. A hole that filled a minute later passed, and no page's verdict was recorded.

**Fix.** The lab records each page of the app. One that calls itself whole must hold every message within its dates that was safely stored 10 s before it was asked for.
A missed fetch now says whether a page was called partial, and `partial_pages` counts those.

**Test.** `doctored::pages`. Its reader is shown everything in the end.

**Cost.** None to the product. The oldest 2 s of a page are not judged, since clocks may differ by that. Members who share have no app, and so no pages.
