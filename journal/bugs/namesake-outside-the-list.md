# A command hit the namesake of an account that had just gone

**How it showed.** An independent attack on the fix for [command-hits-a-namesake](command-hits-a-namesake.md) found it. An impostor left or was banned.
`moot kick` or `moot ban` of the name on his posts then removed the innocent member, and exited with 0. `moot unban` could pardon the impostor in the same way.

**Cause.** A name was checked for a clash only among the accounts that the command could act on.

**Fix.** It is checked against every account that has gone by it. A clash is refused with the choices.

**Tests.** The stories `disk/second_ban_hits_namesake`, `disk/kick_hits_namesake_of_one_who_left` and `disk/unban_hits_namesake_of_the_pardoned`.

**Cost.** A member who shares a name with any former member must be named as `name#key`.
