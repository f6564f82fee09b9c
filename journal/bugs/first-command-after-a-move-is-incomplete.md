# A member's first command after a move exited with 4

**How it showed.** Found by a model that wrote the seeded test of moves. `relays copy` said "catching up with the relays", whenever an old relay had been down as an unfinished move began. So did every later command. It came in with the doubt about unconfirmed lists, and was in no release.

**Cause.** The command stopped waiting after 2 s in which no relay had anything more to say, while the client took 2.5 s to go to the relays that the log named.

**Fix.** It waits for that, and then for those relays.

**Tests.** `e2e::moved_at_random`.

**Cost.** Up to 3 s more for a command that cannot follow the list.

**A wrong guess.** It was first taken for a race, and the first fix compared the followed list with itself.
