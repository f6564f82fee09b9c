# A newcomer whose admission turns out void stops asking (open)

**How it shows.** A newcomer awaits approval. In a partition an admin grants them a role, which admits them, while the owner demotes her on the other side.
After the heal the grant is void, and the newcomer is rightly out. But their client now says that they are outside, where before it said that they await approval.
Staff who saw the grant before the demotion cannot approve them. Seed 424761 with `--scarce` led us to it.

**Cause.** Both ends take the request for answered once the account is a member. `Standing::conclude` deletes the wish with its invite key, and a steward drops the request.
Neither takes it up again. A void admission goes through the same code, but only a grant was played.

**Ways out.** The request is still on the relays. Each of these worked in the simulator:

- Staff who knew of the demotion first approve it.
- The other staff restart their client, and approve it.
- The newcomer opens the link again, and is approved.

**Fix.** None has been tried. The newcomer's client would have to store the invite after its admission, and ask again when it is out with no removal.

**Test.** `simulate::the_link_asks_again_after_a_void_grant` and `an_account_that_is_approved_after_a_void_grant_is_owed_its_messages` play two ways out. Take the second `Join` out of the first to see the bug.
