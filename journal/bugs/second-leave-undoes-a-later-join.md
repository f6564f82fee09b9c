# A second leave undoes a later join

Found by a model that tested joins and leaves from outside.

**How it shows.** She has left, and gives `leave` again on her laptop. She then joins on her phone. The laptop's next command makes her leave, with no warning.
If the second leave was online, the join has to come within 20 s. If it was offline, 40 s later still did it.

**Cause.** Online, `Standing::conclude` turned that leave into a retraction, and `Retraction::remedy` took the later admission for one that had crossed it. Offline, the leave named the round that the later join began, and went out as it was.

**Fix.** Any wish to be out that would undo a later admission first asks the relays for a later request to join, as only an unsaved retraction did. A leave counts as later than an admission that its device knows.

**Tests.** `hostile::wishes::second_leave_undoes_a_later_join`. `an_offline_leave_undoes_an_earlier_join_that_was_answered_later` guards the other side.

**Cost.** Two queries in those cases. A request that has expired, or is from 0fc936e, is not found.
