# Under junk, late messages were not found above 900 keys (mostly fixed)

**How it showed.** With 13 members and 75 epochs, a banned account's junk kept a present member's late message from being shown. The read exited with 4.

**The cause.** Under junk a reader asks for each member's envelope key in each epoch, and it asked in one filter. A first fix used 16 filters, or 14,400 keys, which is less than one epoch of 40,000 members.

**The fix.** Above 14,400 keys a page has two ways, and tries the cheaper first.

1. It reads through the late envelopes of its own span of time, junk and all. That costs the same in any community. It stops at the size of the keys, at 16 MB, or after 5 s.
2. It asks for the keys in batches of 14,400, beginning with the epochs that were current at the page's time. That costs the same under any junk.

The choice is made for each epoch. A write key whose junk has cost more than its epoch's envelope keys is left out of the first way, and only those epochs are then asked for in the second.

**What is left.** A page begins no batch after 15 s, and then says that it is incomplete. It takes a large community and much junk within that page's span, spread over so many write keys that none stands out. A banned account has all those from before its ban.
Going on to the end would let a banned account make each page of 40,000 members and 200 epochs send 256 MB to each relay, and take ten minutes to derive it. Nothing would be shown meanwhile.

Lifting each time limit was tried, with the test's 2,000 members, 77 epochs and 2 MB of junk on a line of 1 Mbit/s, and was undone. With no limit on the keys, the page with the message took 182 s and was still incomplete.
With none on the junk it was whole, but took 245 s, where the app gives a page 19 s. And the banned account would only have to write more.

A relay cannot be asked to tell the two apart more cheaply. The banned account has the write key, and knows every member's envelope key in those epochs, so it can make its own keys match any shorter description of them.
A cure needs someone whom readers trust to list the late messages once for everyone, as a steward does for its own copies. That has not been tried.

**Tests.** `hostile::late_writes::a_late_message_is_read_…`, `a_page_is_whole_however_many_…` and the story `history/late_message_many_epochs_ago`. `hostile::late_writes::a_page_is_whole_though_…` shows what is left, and is expected to fail.

**The cost.** While junk narrows history, a page of a large community may download 16 MB of it, send half a megabyte of keys to each relay for each batch, and take 15 s more.

**Since gaps are stored.** Such a page leaves a [gap](../stored-gaps.md), and the fill may read through junk for ten minutes. In that test the message then comes after about 110 s, and the gap closes after 240 s and 2.1 MB.
The page itself is still incomplete, and more than 16 MB of junk still defeats the fill.
