# A stall passed for a round trip, and made rotations late

**How it showed.** In a copy of `dealt-ahead-by-the-banned` with 55 members who stop reading for 28 s, a few of them took 11 to 20 s to adopt the next rotation, in three runs of four on a busy machine. After the fix, both of two runs kept every promise.

**The cause.** They had reconnected during the stall, so the first sync on each connection took 12 s. A round trip is the quickest answer so far, and a member who is not sending syncs only every 30 s.
Until then, an envelope that a withholding relay had been asked for was asked for elsewhere only after 12 s.

**The fix.** If the first sync of a connection takes over 4 s, a second follows 2 s after its answer.

**Test.** `hostile::round_trips::a_stall_on_a_new_connection`.

**The cost.** One more sync on such a connection.
