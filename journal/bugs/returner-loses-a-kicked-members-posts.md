# A follower who came back never stored a removed member's posts

**Found by** a model that checked a record of mixed load under faults.

**How it showed.** Posts by someone who was kicked while a follower was away were missing from its search and export, and their files from a move.

**Cause.** They were dropped from the backlog because history has them, but no gap was opened.

**Fix.** They are stored with their dates unverified, as history stores them, and are not announced.

**Cost.** None.

**Tests.** `hostile::emptied_pages::a_returning_follower_keeps_…`.
