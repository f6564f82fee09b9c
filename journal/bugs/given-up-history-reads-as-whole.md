# History that the owner gave up read as whole

**How it showed.** Found by a model that tested reading from outside. After `relays set --anyway`, a private channel was empty and its read exited with 0.

**Cause.** Retiring forgot what was owed. Only a failed first fill was recorded, and by the wrong quorum.

**Fix.** Before she retires them, the owner signs a list that names the relays and the scopes that she gives up. Readers give those a lost gap. `remove --anyway` first copies what it can, if the relays that go could ever save a message.

**Tests.** `e2e::moved_history`.

**Cost.** One more entry in the log, which earlier programs pass over.

**Not done.** Letting readers count all the relays ever dropped against each earlier list. A community that began on one relay, and dropped it dead years later, would be incomplete for good. So what the owner could copy when she added relays is taken to be on them.

**Given up once.** A second tester found that an empty private channel held up every later change as well. One whose last member had gone when it was given up is no longer owed (`given_up_channel_blocks_every_change`).
