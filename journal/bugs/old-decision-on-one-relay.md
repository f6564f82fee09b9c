# An old decision that reached one relay can overrule a newer one (partly open)

**Found by.** The model that fixed [delayed decisions](../delayed-decisions.md).

**How it showed.** A laptop's demotion reaches one relay of three, which then goes down. The same person promotes its target from another device. When the relay returns, the demotion ends the new term too.

**Cause.** The event is public, so its signer cannot take it back, and the fold cannot tell which of two concurrent events is the later.

**Fix.** Any device of whoever signed the newer decision signs it again (`staff/overruled.rs`). [Client policy](../client-policy-in-detail.md#work-that-has-waited) lists the cases. With a grant go the kicks and bans that its holder made under it.
Breaking ties by date in the fold would change what stored communities fold to, and does nothing for demotions and bans.

**What is left.** The old decision holds until such a device is online. Another person's old demotion or ban is left standing on purpose: the newer decision was made without knowing its reason, and no program should hand out powers over it.
A list of relays or servers is not set again, since what they hold has to move with it.

**A bug of the first fix,** found by a model that tried to break it. A ban was repeated though its signer had lifted it, and a grant though its holder had resigned, since those events had fallen too
(`pardoned-is-banned-again`, `resigned-is-admin-again`). Void second thoughts count as well. The test is `a_pardoned_member_is_not_banned_again`.

**A wrong guess.** We also wrote a remedy for a ban that an old grant had shielded. But only a rank as high as the banner's shields, so she could never sign it again.

**Tests.** Those of `hostile::old_decisions` with `on_one_relay` in their names, and `nothing_is_signed_again`. `while_its_signer_is_away` is expected to fail.

**Cost.** A device of the staff looks through its own events at a start, after a demotion, and when a grant, an event of its own or a rival edit comes over 15 s late.

**Later.** A model that tried to break the fixes found that the signer was told that such an action had been set aside (`set-aside-action-happens`). While a relay is out of reach, the reason says that it may still take effect.
`hostile::old_decisions::a_signed_action_that_is_set_aside` shows that.
In that story the action was a grant, which brought back an account that an admin had banned since. So whoever discards such a grant also kicks its holder, which ends that term if it turns up
(`a_grant_that_was_set_aside_and_turns_up`). The ban is then shielded, so the account is out but not banned.

## Whether waiting would do

The older event may be on a relay that is out of reach, and nothing in reach shows it. So the signer of the newer one sees just what she would if that relay were merely down.

| Option | Why not |
| --- | --- |
| Sign no decision while any relay is out of reach | Three dead relays must stop nothing |
| Announce each decision to a majority before it is published, and have a later one wait for it or cancel it | Every ban would take a round trip more. A cancellation is a new rule of the fold all the same, and without one the later decision waits for a relay that may never return |
| Have relays or readers drop a late event | Clients with the same events must agree, whenever those came |
| [A signed word that the newer one was saved](../bugs-said-to-have-no-fix-again.md#old-decision-on-one-relay) | It would close the case of one signer. It changes verdicts, so it needs another switch of format, and the same rule in checkpoints, the saved fold and the checker. It was not built |

So a fix exists for one signer's decisions, and the bug stays listed. Another person's old demotion or ban is simply concurrent, and stands by the rule that settles every race between staff.

**A second opinion,** by a model that wrote none of this. **The argument holds.** The narrowest wait is to refuse only when a relay is out of reach and the signer has another device.
But a laptop beside a steward, with one relay down, is a healthy community, and its bans would wait. The signed word is the only fix, and it is not cheap.
