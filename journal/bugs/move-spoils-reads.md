# A read during a change of relays called itself incomplete

**How it showed.** A client learned of a new list of relays while it was reading. The read lacked nothing, but exited with 4, if the community had any former staff.

**The cause.** Following a new list cuts off every search. The search for former staff's rotations took that for silence and waited 5 s to try again, and the page ended meanwhile.
The search for their attestations took it for an empty answer.

**The fix.** Those searches, and every page under way, begin again on the new relays.

**Test.** `hostile::whole_pages::a_page_is_whole_though_the_reader_follows`.

**The cost.** Former staff's rotations are listed once more after each change of the list.
