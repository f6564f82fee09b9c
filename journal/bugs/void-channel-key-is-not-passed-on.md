# A private channel's void key is not passed on

**How it showed.** Seeds 11000 and 11005 of the check under load broke `recovery`: a member's last read of the private channel called itself incomplete. In the first it had all 29 posts.

**Cause.** The thief banned the channel's only admin, and signed a rotation that a member dealt. The succession made both void. The admin was left out of that key, so her next rotation could not link to it.
She and anyone added later are told for good that a key from that time was withdrawn. That is true, though here the authors had sealed every post again. Any void ban of all of a channel's staff would do the same.

**Fix.** A member who holds such a key deals the next rotation, which links to it. A steward can check the cause from the log: the present key's maker is outside the void rotation's audience. One deal is allowed for each ended term,
or former staff could make a large role rotate once for each of its holders. If no holder of the key ever comes online, the warning stays, and is true.

We first expected the admin to read the posts too. But a link gives an epoch's address and texts, not its chat key. So she is told how many posts are under a key that she was not given, as any latecomer may be.

**Test.** `hostile::successions::a_channel_key_that_was_dealt_during_the_theft_is_linked_to_for_the_staff_whom_it_left_out`, and `under_load.py --seeds 11000,11005`.
Without the fix the first finds no post and raises no alarm, so it guards the link, and only the seeds show the alarm itself.

## Newcomers

With the fix, seed 11000 still breaks `recovery`. The link is dealt 3 s after the admin's rotation, and her last reads are whole. But a member who was added later is entitled to the void epoch's secret, which only staff deliver, and she lacks it.
So his warning has become "a key that you are entitled to has not arrived". That is true, though he has as many posts as she has.

**Fix.** The member who dealt the link delivers that secret to each later member who gets history, when her client learns of the admission (`keys/keepers.rs`). Until then the warning stays, and is true.
Sealing it to the channel's staff would hand them a key that they were removed from, which no steward may do even after a void removal.

**Test.** `hostile::successions::a_void_channel_key_is_passed_on`.

## The community's key (`void-community-key-is-not-passed-on`)

With the fix, seed 11005 on an overloaded machine read the private channel whole. But a member who joined after the recovery had every read of the public channels marked incomplete.
The thief's side had made void rotations of the community, and the next two were by staff whom he had banned, not by the heir. So nobody who held those keys linked to them.

**Fix.** A steward who holds a void key of the community that the present key's maker was left out of rotates, once for each ended term. It then delivers that key like any other. If only plain members hold it, the warning stays, and is true.

**Test.** `hostile::successions::a_void_community_key_is_passed_on`.

**Cost.** That rotation.

## After a move or a refill

Copies of the log took only what present or former staff had signed. So a keeper's delivery stayed behind, and a device that was new afterwards was warned again.

**Fix.** Copies also take the deliveries of keepers, whom anyone can tell from the log. To have the keeper deliver again would need her online after each move, and a record of what she has done.

**Test.** `hostile::successions::a_void_channel_key_is_still_passed_on`.

**Cost.** A keeper can have junk copied, as former staff can, until she is banned. A banned keeper's deliveries stay behind, and the warning is then true.
