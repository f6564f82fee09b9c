# An old decision that reached one relay can overrule a newer one (open)

**Found by.** The model that fixed [delayed decisions](../delayed-decisions.md).

**How it showed.** A laptop's demotion reaches one relay of three, which then goes down. The same person promotes its target from another device. When the relay returns, the demotion ends the new term too.

**Cause.** The event is public, so its signer cannot take it back, and the fold cannot tell which of two concurrent events is the later.

**Fix.** None has been tried. It takes a change of the fold, or a repair that signs the newer decision again.

**Test.** `hostile::old_decisions::an_old_decision_on_one_relay`. It is expected to fail.

**Later.** A model that tried to break the fixes found that the signer was told that such an action had been set aside (`set-aside-action-happens`). While a relay is out of reach, the reason says that it may still take effect.
`hostile::old_decisions::a_signed_action_that_is_set_aside` shows that.
