# Someone who has left reads on until the next rotation (partly fixed)

Found by a model that tested the clients from outside.

**How it shows.** Ann leaves, and a steward answers. Bob posts 25 s later. Her `moot read` prints his public posts under the warning that nothing new can be read.
`moot thread` on an old post of a private channel printed its new replies, and her search and export then had that channel's later posts. If she rejoins, she reads that part of her absence. A kick in place of the leave gives her nothing.

With a steward online the key changed after 600 s, and her reads stopped. With only a short command by the owner each minute, it had not changed after 724 s.

**Cause.** A leave [waits for the next rotation](../starting-design.md), or for `LEAVE_ROTATION`, which a steward counts from when it sees the leave. Private channels go on meanwhile, so she holds every key in use.
Her client cut a search of a former private channel at her removal, but not threads, links or the fetch for reactions. 0fc936e held the same keys, and did not ask for the private posts.

**Fix.** Those fetches of a private channel now end at her leave. `e2e::export::someone_who_has_left_fetches_no_later_posts` tests it.

**Still open.** She still gets public posts and edits, and an altered client gets everything. Only a rotation at each leave would end that, and any member could then force rotations by leaving and returning. It was not tried. `moot rotate` locks her out at once.
`e2e::export::someone_who_has_left_reads_no_later_public_posts` is expected to fail.
