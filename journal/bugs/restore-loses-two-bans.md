# Restored relays lose bans that a member still holds (open)

**Who found it.** A model that tested keys from outside.

**How it shows.** While the owner is away, a moderator bans two accounts, each with a rotation. All the relays are then restored from a backup, and the owner returns. She never learns of the bans, though a member who holds them is online.
Those who missed them send under a key that the banned can read. With one ban, everyone agrees again.

**Cause.** By reading, a member puts back from its disk only the newest rotation and a little of its past. Once every relay has denied the rest, a lone junior's waiting rotation holds no sends.
The whole past goes with a rotation [only under a small quorum](late-adoption-in-a-rift.md).

**A fix left to try.** Without the condition on the quorum in `PassOn::carry_past`, the test passes, and so do `hostile::witnesses`. It has not been run against the other suites or on real processes.
A message can still go out under the old key before the member has published.

**Test.** `hostile::restored_relays::a_member_gives_restored_relays_the_bans` is expected to fail.
