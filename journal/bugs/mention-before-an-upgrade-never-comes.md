# What an earlier version could not read never came

**Found by** a model that tested homes and upgrades from outside.

**How it showed.** A direct message, or a mention in a thread, was never announced if 0.1.0 had run once after it was sent.

**Cause.** That version dropped kinds that it did not know, and still moved the mark of the mentions.

**Fix.** The mark has a new key, so the mentions are read once more from the start. A release that learns a new kind must do the same.

**Cost.** One longer start.

**Tests.** `hostile::emptied_pages::an_earlier_versions_mark_…`.
