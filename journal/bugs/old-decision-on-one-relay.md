# An old decision that reached one relay can overrule a newer one (open)

**Found by.** The model that fixed [delayed decisions](../delayed-decisions.md).

**How it showed.** A laptop's demotion reaches one relay of three, which then goes down. The same person promotes its target from another device. When the relay returns, the demotion ends the new term too.

**Cause.** The event is public, so its signer cannot take it back, and the fold cannot tell which of two concurrent events is the later.

**Fix.** None has been tried. It takes a change of the fold, or a repair that signs the newer decision again.

**Test.** `hostile::old_decisions::an_old_decision_on_one_relay`. It is expected to fail.

**Later.** A model that tried to break the fixes found that the signer was told that such an action had been set aside (`set-aside-action-happens`). While a relay is out of reach, the reason says that it may still take effect.
`hostile::old_decisions::a_signed_action_that_is_set_aside` shows that.
In that story the action was a grant, which brought back an account that an admin had banned since. So whoever discards such a grant also kicks its holder, which ends that term if it turns up
(`a_grant_that_was_set_aside_and_turns_up`). The ban is then shielded, so the account is out but not banned. Old settings, demotions and bans, and grants to present members, can still win.
