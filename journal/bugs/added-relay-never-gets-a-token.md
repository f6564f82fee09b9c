# An added stock relay never got a token

Found by a model that tested the operator's and owner's tools from outside.

**How it showed.** A stock relay that a running steward had seen added was wiped. She was restarted during its refill, another relay went down, and sends were held.

**Cause.** A relay that has just been added is spared the token, and "just" lasted until the next list.

**Fix.** It lasts for the first connection.

**Test.** `hostile::witnesses::a_restart_does_not_stall_the_refill`.
