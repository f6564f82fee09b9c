# A take with `--ban` voided that moderator's bans, and did not say so

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** `owner take --stolen-after ENTRY --ban mo` let back someone whom mo had banned. Neither it nor the dry run listed him. Nor did they list those let back into a private channel (`take-lets-back-into-a-channel-unlisted`).

**Cause.** The trial used a succession that banned only the stolen key. The real one ended mo's term as of the entry. The list looked only at the community's roster.

**Fix.** Sitting staff are banned by an ordinary command after the take, which has seen their work. Staff whose terms the take would revive stay in the succession, or what they signed while banned would come to count. The trial uses the event that is signed, and lists channels and roles too.

**Test.** `hostile::old_decisions::a_take_with_a_ban_lets_nobody_else_back`, `hostile::heirs::a_take_lists_whom_it_lets_back`.

**Cost.** Such a take can cost a second rotation.
