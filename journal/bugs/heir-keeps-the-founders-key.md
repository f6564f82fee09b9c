# An heir's home kept the founder's key, and only that home had the history

Found by two models, which tested the core and the owner's tools from outside.

**How it showed.** An outsider took a community with the recovery key. When her own home was later stolen and banned, it went on reading (`banned-heir-reads-on-by-the-founders-key`). And her second device could read nothing from before the take (`heirs-second-device-has-no-history`).

**Cause.** Her home stored the founder's member secret for good, and tried it on every epoch that left her out. The founder is still a member after a loss, so that opened the epochs made to shut her out. Nothing passed the earlier epochs to her other devices.

**Fix.** `keys/inheritance.rs` uses that secret only while she is the owner, and only for epochs that do not follow the succession. It opens them all at once, delivers them to her inbox, and deletes the secret from the disk. A home that has it already does the same at its next start. The secret stays only while the relays lack a piece of a counting rotation.

Banning the founder in every later take was considered. The log does not tell a take from a hand-over, after which the founder is an honest member.

**Test.** `hostile::inheritance`.

**Cost.** A take by an outsider fetches the pieces of every earlier epoch before it ends.
