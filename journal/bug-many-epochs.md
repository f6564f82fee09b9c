# Under junk, late messages were not found above 900 keys (partly fixed)

**How it showed.** With 13 members and 75 epochs, a banned account's junk kept a present member's late message from being shown. The read exited with 4.

**The cause.** Under junk a reader asks for each member's envelope key in each epoch, and it asked in one filter.

**The fix.** It asks in up to 16 filters, which is 14,400 keys. Above that the bug is open, and the page says that it is incomplete. Asking only for the epochs of the page's time is not safe,
since the message is late just because a rotation was kept back. Nor would it help 40,000 members, whose keys for one epoch are too many. Reading through the junk would let a banned account
cost every reader any amount. A cure needs a way to ask relays for members' envelopes without naming each.

**Tests.** `hostile::late_writes::a_late_message_is_read_though` and the story `history/late_message_many_epochs_ago`. `hostile::late_writes::a_late_message_is_read_under_junk_in_a_large` shows what is open.

**The cost.** While junk narrows history, a page sends up to half a megabyte of keys to each relay, and must derive them first.
