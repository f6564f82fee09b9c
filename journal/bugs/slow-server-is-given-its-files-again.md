# A slow server is given its files again (open)

Found by a model that compared two builds from outside. It is a price of [reading copies back](move-retires-the-only-good-copy.md#on-a-slow-line).

**How it shows.** One of four relays is removed, and one that stays gives files at 20 kB/s. With four files of 2 MB the move takes 40 s in place of 13, and the slow relay ends with six or seven copies of them. It exits with 0, and nothing is lost.

**Cause.** Once one copy has passed, `Blossom::proven` gives the others twice that time, 15 s, and a second for each 128 KiB. `Copying::copy_one` counts one that is later as missing, and uploads the file again.

**Why it stays.** Until its last chunk has come, a sound copy looks like one that is damaged there, and Blossom has no way to make a server prove a copy more briefly. That leaves three choices, which were weighed and not built:

| Choice | Price |
| --- | --- |
| Wait for it | One server that trickles 2 KiB a second holds a move for 14 hours for each 100 MB |
| Count it as sound | A move can end with one good copy where it promises three |
| Upload it again, as now | Time, and room where the server keeps a copy for each uploader |

**Test.** `files::slow_server_is_given_its_files_again`, expected to fail.
