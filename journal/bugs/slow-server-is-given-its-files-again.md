# A slow server is given its files again (open)

Found by a model that compared two builds from outside. It is a price of [reading copies back](move-retires-the-only-good-copy.md#on-a-slow-line).

**How it shows.** One of four relays is removed, and one that stays gives files at 20 kB/s. With four files of 2 MB the move takes 40 s in place of 13, and the slow relay ends with six or seven copies of them. It exits with 0, and nothing is lost.

**Cause.** Once one copy has passed, `Blossom::proven` gives the others twice that time, 15 s, and a second for each 128 KiB. `Copying::copy_one` counts one that is later as missing, and uploads the file again.

No fix has been tried. A copy that was not read to its end may be damaged, and waiting for it would let one slow server hold up a move.

**Test.** `files::slow_server_is_given_its_files_again`, expected to fail.
