# Runs of the check under load

Every run of `blackbox/under_load.py` on new seeds since 8d005a7, failures included. An independent review played them while the fixes were being made, so the commit changes
from row to row. [The black box](../../blackbox/README.md#the-promises-under-load) explains the check, and `make under-load SEEDS=N` plays a seed's plan again.
[The runs on 0.1.0](#from-seed-8200-on-the-final-code) come further down, and [the latest](#from-seed-14000-beside-compilers) are at the end.

| Seeds | Played | Too busy to judge, or not played to the end | Held | Broke only through made-up rotations | Broke otherwise |
| --- | --- | --- | --- | --- | --- |
| 1000 to 1011, on the first fixes | 12 | 0 | 7 | 0 | 5 |
| 2000 to 2087, as fixes arrived | 88 | 26 | 35 | 15 | 12 |
| From 3000, with most fixes merged | 81 | 45 | 26 | 4 | 6 |

- **Made-up rotations** are the open bugs `made-up-rotation-marks-pages` and `withheld-rotation-spoils-reads`: reads call themselves incomplete. A few such seeds were traced. The rest are
  named so because they had hostile or former staff and broke only that, so they may hide another cause.
- In no run was a saved message or staff action gone at the end, a message sealed under a stale key, or one read by an account that its key had locked out. No two clients disagreed on the same events.
- The binaries were release builds, after 5bfcd0c without link-time optimisation. Three to nine seeds ran at once, on five to nine cores of a machine that was busy with other work.
- From seed 4000 on, the homes and relays were in memory (`TMPDIR=/dev/shm`), because other work was stalling the disk. No seed was played twice.
- Seeds that change the relays were nearly always too busy, since one Python process carries all the copying. So the deadlines around a move are barely judged.
- The calm runs that made the self-test's records are not listed. The first with every extra broke `recovery`, after a sitting moderator had rotated without keys. The threat model
  states that limit, so the check has since let reads call themselves incomplete in such seeds.
- `move_completes` was added after seed 2059, and is applied here to the earlier records too. Before then the owner's change could be refused for good, as it was when she was outside the private channel.

| Seed | Commit | Plan | Too busy for | Result | Cause |
| --- | --- | --- | --- | --- | --- |
| 1000 | 5bfcd0c | stock 3, liars 1, roaming, replaced 8, rate 6 |  | held |  |
| 1001 | 5bfcd0c | stock 0, liars 3, roaming, rate 6 |  | held |  |
| 1002 | 5bfcd0c | stock 8, liars 1, roaming, replaced 2, rate 15 |  | **broke** `refill_of_old_relay` | old-relay-never-catches-up |
| 1003 | 5bfcd0c | stock 0, liars 2, roaming, lie_to_the_end, rate 6, calamity all-wiped, owner_outside |  | held |  |
| 1004 | 5bfcd0c | stock 1, liars 3, roaming, rate 6 |  | held |  |
| 1005 | 5bfcd0c | stock 1, rate 15, calamity junk |  | held |  |
| 1006 | 5bfcd0c | stock 0, liars 2, rate 6 |  | **broke** `prompt_read`, `refill_of_wiped_relay` | refill-skips-private-channels; probably junk-once-spoils-history |
| 1007 | 5bfcd0c | stock 0, liars 3, rate 3 |  | **broke** `recovery` | probably unanswered-once |
| 1008 | 5bfcd0c | stock 0, rate 3 |  | held |  |
| 1009 | 5bfcd0c | stock 0, liars 1, lie_to_the_end, rate 6 |  | held |  |
| 1010 | 5bfcd0c | stock 3, liars 3, rate 6, owner_outside |  | **broke** `prompt_read`, `refill_of_wiped_relay`, `refill_of_old_relay` | old-relay-never-catches-up; probably unanswered-once. Two messages that a wiped relay lacked were not traced |
| 1011 | 5bfcd0c | stock 0, liars 1, replaced 8, rate 15, owner_outside |  | **broke** `move_completes` | The change was probably refused, since the owner was outside the private channel |
| 2000 | 5bfcd0c | stock 1, liars 3, rate 3, restrictions, hostile-staff |  | held |  |
| 2001 | 5bfcd0c | stock 1, roaming, rate 6, calamity junk, edits, former-staff |  | held |  |
| 2002 | 5bfcd0c | stock 0, liars 3, roaming, rate 15, owner_outside, edits |  | held |  |
| 2003 | 5bfcd0c | stock 0, liars 3, rate 3, former-staff |  | **broke** `recovery`, `refill_of_wiped_relay`, `refill_of_old_relay` | made-up rotations; old-relay-never-catches-up |
| 2004 | 5bfcd0c | stock 0, liars 3, roaming, rate 15 |  | **broke** `recovery` | probably unanswered-once |
| 2005 | 5bfcd0c | stock 0, liars 3, roaming, rate 3, former-staff |  | held |  |
| 2006 | 5bfcd0c | stock 0, liars 3, rate 3, owner_outside, edits, former-staff |  | **broke** `recovery` | made-up rotations |
| 2007 | 5bfcd0c | stock 3, replaced 2, rate 6, owner_outside, restrictions, former-staff, small-quorum |  | **broke** `move_completes` | The same as in 1011 |
| 2008 | 5bfcd0c | stock 0, liars 3, rate 15, former-staff |  | **broke** `prompt_read`, `recovery`, `restrictions_hold` | made-up rotations; a post written after a ban was shown, and stayed |
| 2009 | 5bfcd0c | stock 3, liars 1, rate 6, calamity all-wiped, edits |  | held |  |
| 2010 | 5bfcd0c | stock 8, liars 3, rate 15, restrictions |  | held |  |
| 2011 | bfce83c | stock 0, liars 3, roaming, lie_to_the_end, rate 6, calamity junk, owner_outside, edits, restrictions, former-staff |  | held |  |
| 2012 | bfce83c | stock 8, liars 2, roaming, replaced 2, rate 6, owner_outside, restrictions |  | **broke** `refill_of_old_relay`, `move_completes` | old-relay-never-catches-up |
| 2013 | bfce83c | stock 8, liars 2, rate 6, owner_outside, edits, former-staff |  | **broke** `recovery`, `refill_of_old_relay` | made-up rotations; old-relay-never-catches-up |
| 2014 | bfce83c | stock 1, liars 3, rate 3, calamity junk, edits, restrictions, former-staff |  | **broke** `recovery` | made-up rotations |
| 2015 | bfce83c | stock 0, liars 1, lie_to_the_end, rate 3, restrictions, former-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2016 | bfce83c | stock 0, liars 3, roaming, rate 6, calamity all-wiped, restrictions |  | held |  |
| 2017 | bfce83c | stock 0, liars 3, lie_to_the_end, rate 3, owner_outside, edits, hostile-staff |  | held |  |
| 2018 | 4f5261f | stock 0, replaced 2, rate 6, calamity all-wiped, hostile-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2019 | 4f5261f | stock 0, rate 15, owner_outside, edits |  | held |  |
| 2020 | 4f5261f | stock 3, roaming, rate 15, owner_outside |  | held |  |
| 2021 | 4f5261f | stock 3, roaming, rate 6, edits, restrictions, hostile-staff |  | held |  |
| 2022 | 4f5261f | stock 0, liars 3, replaced 8, rate 15, calamity junk, edits, restrictions, former-staff | 40 s | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2023 | 4f5261f | stock 0, liars 2, rate 6, calamity all-wiped, edits |  | held |  |
| 2024 | f3b8322 | stock 3, replaced 8, rate 3, edits, former-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2025 | f3b8322 | stock 0, liars 3, rate 3, edits |  | held |  |
| 2026 | f3b8322 | stock 1, liars 3, lie_to_the_end, rate 6, owner_outside, edits, restrictions, hostile-staff |  | held |  |
| 2027 | f3b8322 | stock 1, liars 1, roaming, rate 6, calamity junk, edits, hostile-staff | 20 s | held |  |
| 2028 | f3b8322 | stock 0, liars 3, roaming, rate 15, owner_outside, hostile-staff |  | **broke** `prompt_read`, `recovery`, `refill_of_old_relay` | made-up rotations; old-relay-never-catches-up |
| 2029 | f3b8322 | stock 0, liars 3, lie_to_the_end, rate 3, calamity all-wiped, owner_outside, restrictions, hostile-staff |  | **broke** `refill_of_old_relay` | old-relay-never-catches-up |
| 2030 | f3b8322 | stock 0, liars 1, rate 6, owner_outside, former-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2031 | f3b8322 | stock 0, liars 3, roaming, rate 6, edits, former-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2032 | f3b8322 | stock 0, liars 2, replaced 8, rate 15, small-quorum | 30 s | held |  |
| 2033 | f3b8322 | stock 3, rate 15, owner_outside, edits, former-staff | 10 s | **broke** `recovery`, `refill_of_old_relay` | made-up rotations; old-relay-never-catches-up |
| 2034 | f3b8322 | stock 3, replaced 2, rate 6, owner_outside, edits, hostile-staff |  | **broke** `move_completes` | The same as in 1011 |
| 2035 | ddfedc8 | stock 1, liars 3, rate 15, owner_outside, former-staff |  | **broke** `recovery` | made-up rotations |
| 2036 | ddfedc8 | stock 0, liars 3, rate 15, edits, former-staff | 20 s | **broke** `recovery` | made-up rotations |
| 2037 | ddfedc8 | stock 0, liars 1, replaced 8, rate 3, calamity junk, edits |  | held |  |
| 2038 | ddfedc8 | stock 0, liars 3, lie_to_the_end, rate 3, owner_outside, edits |  | held |  |
| 2039 | 8d7ba35 | stock 1, liars 3, roaming, replaced 8, rate 15, calamity junk, edits, former-staff | 30 s | **broke** `move_completes` | not traced: move_completes |
| 2040 | 8d7ba35 | stock 8, rate 6, calamity all-wiped, hostile-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2041 | 8d7ba35 | stock 0, liars 1, rate 15, edits, small-quorum |  | held |  |
| 2042 | 8d7ba35 | stock 8, liars 1, rate 6, calamity all-wiped, edits, restrictions |  | held |  |
| 2043 | 8d7ba35 | stock 0, liars 3, replaced 8, rate 3, calamity junk, edits, restrictions, small-quorum | 10 s | **broke** `whole_read`, `edits_arrive` | The change dropped three relays that were out of reach (move-drops-unread-relays) |
| 2044 | 8d7ba35 | stock 1, liars 2, roaming, replaced 2, rate 6, owner_outside, edits |  | **broke** `move_completes` | The same as in 1011 |
| 2045 | 8d7ba35 | stock 0, liars 3, lie_to_the_end, rate 6 |  | held |  |
| 2046 | 8d7ba35 | stock 3, liars 3, roaming, lie_to_the_end, rate 3, owner_outside, edits, restrictions, small-quorum |  | held |  |
| 2047 | 8d7ba35 | stock 0, liars 3, rate 6, calamity all-wiped, edits, hostile-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2048 | 8d7ba35 | stock 1, rate 15, calamity junk, edits, former-staff |  | **broke** `prompt_read`, `recovery`, `refill_of_wiped_relay` | made-up rotations; a slow refill under junk |
| 2049 | 8d7ba35 | stock 1, liars 3, lie_to_the_end, rate 6, edits, hostile-staff | 10 s | held |  |
| 2050 | 44a3d24 | stock 0, rate 15, calamity all-wiped, edits |  | held |  |
| 2051 | 44a3d24 | stock 3, liars 1, rate 6, edits, restrictions, hostile-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2052 | 44a3d24 | stock 3, liars 3, roaming, lie_to_the_end, rate 6, former-staff |  | held |  |
| 2053 | 44a3d24 | stock 0, liars 1, roaming, rate 6, owner_outside, edits |  | held |  |
| 2054 | 44a3d24 | stock 0, liars 3, roaming, rate 6, calamity all-wiped, owner_outside, edits, former-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2055 | 44a3d24 | stock 3, liars 3, replaced 2, rate 3, calamity junk, owner_outside, edits | 20 s | **broke** `adoption`, `move_completes` | Probably slow-disk-delays-calls |
| 2056 | 44a3d24 | stock 0, liars 2, rate 6, former-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2057 | 44a3d24 | stock 0, liars 2, replaced 2, rate 15, calamity junk, owner_outside, restrictions |  | **broke** `move_completes` | The same as in 1011 |
| 2058 | 94f8dad | stock 3, liars 2, rate 3, owner_outside, restrictions |  | held |  |
| 2059 | 94f8dad | stock 8, liars 3, roaming, rate 15, calamity junk, edits, former-staff, small-quorum | 50 s | held |  |
| 2060 | 1e478ec | stock 0, liars 3, rate 6, former-staff, hostile-staff |  | held |  |
| 2061 | 1e478ec | stock 3, liars 3, replaced 8, rate 15, owner_outside, edits, restrictions | 150 s | **broke** `move_completes` | slow-move |
| 2062 | 1e478ec | stock 0, liars 2, roaming, rate 6, calamity junk, edits |  | held |  |
| 2063 | 1e478ec | stock 0, liars 3, roaming, replaced 2, rate 15, owner_outside | 20 s | held |  |
| 2064 | 1e478ec | stock 8, liars 2, rate 15, edits, hostile-staff | 40 s | **broke** `refill_of_old_relay` | A slow refill on stock relays |
| 2065 | 1e478ec | stock 8, lie_to_the_end, replaced 2, rate 15, edits, former-staff, hostile-staff | 10 s | **broke** `move_completes` | made-up-rotation-holds-a-move |
| 2066 | 1e478ec | stock 8, liars 3, replaced 8, rate 6, owner_outside, edits, former-staff | 90 s | **broke** `move_completes`, `refill_of_wiped_relay` | A slow refill and move on stock relays |
| 2067 | 1e478ec | stock 8, liars 1, lie_to_the_end, rate 6, owner_outside, edits, small-quorum |  | held |  |
| 2068 | 1e478ec | stock 8, liars 3, rate 6, calamity all-wiped, edits, restrictions | 20 s | held |  |
| 2069 | 1e478ec | stock 8, liars 3, roaming, rate 6, owner_outside, edits, restrictions, former-staff | 10 s | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2070 | 2fd838d | stock 0, liars 3, rate 15 | 10 s | held |  |
| 2071 | 2fd838d | stock 1, roaming, lie_to_the_end, rate 3, owner_outside, edits, restrictions, former-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2072 | 2fd838d | stock 8, liars 1, rate 3, owner_outside, edits, restrictions |  | held |  |
| 2073 | 2fd838d | stock 0, liars 2, roaming, replaced 2, rate 3, calamity all-wiped, owner_outside |  | held |  |
| 2074 | 2fd838d | stock 0, roaming, lie_to_the_end, rate 6, calamity all-wiped, edits, restrictions |  | held |  |
| 2075 | 2fd838d | stock 0, liars 3, roaming, lie_to_the_end, rate 6, calamity junk, owner_outside |  | held |  |
| 2076 | 2fd838d | stock 3, liars 1, rate 3, owner_outside, former-staff, small-quorum | 10 s | **broke** `recovery` | made-up rotations |
| 2077 | 2fd838d | stock 3, liars 3, lie_to_the_end, rate 3, owner_outside, hostile-staff | 30 s | held |  |
| 2078 | 2fd838d | stock 8, liars 3, lie_to_the_end, rate 6, owner_outside, edits, restrictions, small-quorum | 10 s | held |  |
| 2079 | 2fd838d | stock 0, liars 3, lie_to_the_end, rate 3, edits |  | held |  |
| 2080 | 8fdd73a | stock 0, liars 3, roaming, lie_to_the_end, rate 15, calamity junk, edits, restrictions | 20 s | held |  |
| 2081 | 8fdd73a | stock 0, liars 3, replaced 2, rate 15, calamity junk, owner_outside, hostile-staff | 190 s | **broke** `move_completes` | made-up-rotation-holds-a-move |
| 2082 | 8fdd73a | stock 1, lie_to_the_end, replaced 2, rate 3, calamity junk |  | held |  |
| 2083 | 8fdd73a | stock 8, replaced 2, rate 6, calamity all-wiped, edits | 10 s | held |  |
| 2084 | 8fdd73a | stock 0, liars 2, lie_to_the_end, rate 15, calamity all-wiped, edits | 10 s | **broke** `prompt_send` | emptied-hold-returns |
| 2085 | 8fdd73a | stock 1, liars 3, rate 6, calamity junk, owner_outside, edits | 10 s | held |  |
| 2086 | 28928f5 | stock 0, replaced 2, rate 6, edits, restrictions, former-staff, small-quorum |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 2087 | 28928f5 | stock 0, liars 3, roaming, rate 3, calamity junk, edits |  | held |  |
| 3000 | 28928f5 | stock 1, liars 3, roaming, lie_to_the_end, rate 6, edits, hostile-staff | 10 s | held |  |
| 3001 | 28928f5 | stock 3, rate 3, restrictions |  | held |  |
| 3002 | 28928f5 | stock 3, lie_to_the_end, replaced 8, rate 3, edits | 10 s | held |  |
| 3003 | 28928f5 | stock 0, roaming, rate 6, edits |  | held |  |
| 3004 | 28928f5 | stock 8, liars 3, rate 3, calamity junk, restrictions |  | held |  |
| 3005 | 28928f5 | stock 8, liars 3, roaming, lie_to_the_end, rate 6, calamity junk, edits | 10 s | held |  |
| 3006 | 28928f5 | stock 1, liars 2, roaming, rate 15, owner_outside, edits |  | held |  |
| 3007 | 28928f5 | stock 0, liars 1, roaming, replaced 8, rate 3, calamity all-wiped, edits | 30 s | held |  |
| 3008 | 28928f5 | stock 0, liars 3, replaced 8, rate 6, edits, hostile-staff | 40 s | **broke** `move_completes`, `refill_of_old_relay` | made-up-rotation-holds-a-move; the unfilled relay was one of those that go |
| 3009 | 28928f5 | stock 3, liars 3, replaced 2, rate 6, calamity junk, edits, restrictions |  | **broke** `move_completes`, `no_hang` | slow-move; probably slow-disk-delays-calls |
| 3010 | 28928f5 | stock 3, liars 3, roaming, replaced 2, rate 15, calamity junk, edits, hostile-staff | 10 s | **broke** `move_completes`, `adoption` | slow-move; probably slow-disk-delays-calls |
| 3011 | 28928f5 | stock 3, liars 1, lie_to_the_end, replaced 2, rate 15, small-quorum | 10 s | **broke** `no_hang` | Probably slow-disk-delays-calls |
| 3012 | 28928f5 | stock 0, rate 15 |  | held |  |
| 3013 | 28928f5 | stock 0, liars 2, lie_to_the_end, rate 6, calamity junk, edits, former-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 3014 | 28928f5 | stock 8, liars 2, roaming, rate 3, owner_outside, edits, restrictions, hostile-staff |  | **broke** `edits_arrive` | lockdown-hides-an-earlier-edit |
| 3015 | 28928f5 | stock 8, liars 3, roaming, lie_to_the_end, rate 6, edits, restrictions |  | held |  |
| 3016 | 28928f5 | stock 0, liars 3, roaming, lie_to_the_end, rate 6, edits, restrictions |  | held |  |
| 3017 | 28928f5 | stock 0, liars 3, roaming, replaced 8, rate 3, calamity all-wiped, edits | 20 s | held |  |
| 3018 | 28928f5 | stock 0, roaming, rate 6, owner_outside, edits, hostile-staff |  | held |  |
| 3019 | 28928f5 | stock 0, liars 3, roaming, rate 6, owner_outside, edits, restrictions |  | held |  |
| 4000 | 28928f5 | stock 0, lie_to_the_end, replaced 8, rate 6, owner_outside, edits |  | held |  |
| 4001 | 28928f5 |  |  | not played to the end | A change of relays did not end, and the run overran its time |
| 4002 | 28928f5 | stock 8, liars 2, roaming, lie_to_the_end, rate 6, edits, restrictions | 10 s | held |  |
| 4003 | 585912a | stock 0, liars 2, roaming, rate 6, owner_outside, edits, former-staff | 40 s | **broke** `prompt_read`, `recovery` | made-up rotations |
| 4004 | 585912a | stock 0, roaming, lie_to_the_end, replaced 8, rate 6, calamity junk, restrictions | 50 s | held |  |
| 4005 | 585912a | stock 0, liars 1, roaming, rate 6, calamity junk, owner_outside, edits, former-staff, small-quorum |  | **broke** `recovery` | made-up rotations |
| 4006 | 585912a | stock 1, liars 3, lie_to_the_end, rate 3, edits, former-staff | 20 s | held |  |
| 4007 | 585912a | stock 1, roaming, replaced 2, rate 6, calamity junk, owner_outside, edits |  | held |  |
| 4008 | 585912a | stock 3, liars 1, replaced 2, rate 6, small-quorum |  | held |  |
| 4009 | 585912a | stock 8, liars 3, lie_to_the_end, rate 6, calamity junk, small-quorum | 10 s | held |  |
| 4010 | 585912a | stock 3, liars 1, roaming, replaced 2, rate 6, edits, small-quorum | 20 s | held |  |
| 4011 | 585912a | stock 0, lie_to_the_end, replaced 2, rate 6, calamity all-wiped, owner_outside, small-quorum |  | held |  |
| 4012 | 585912a | stock 0, rate 15, calamity junk, edits |  | held |  |
| 4013 | 585912a | stock 0, liars 2, lie_to_the_end, rate 15, calamity junk, owner_outside, edits |  | **broke** `recovery` | late-pages-after-lies |
| 4014 | 585912a | stock 3, liars 2, rate 6, owner_outside, edits | 10 s | held |  |
| 4015 | 585912a | stock 1, liars 3, replaced 8, rate 6, calamity junk, edits, restrictions, former-staff, small-quorum | 140 s | **broke** `move_completes`, `refill_of_old_relay`, `restrictions_hold` | post-under-a-timeout-stays; probably made-up-rotation-holds-a-move; the unfilled relay was one of those that go |
| 4016 | 585912a | stock 1, liars 2, roaming, rate 6, calamity all-wiped, former-staff | 20 s | held |  |
| 4017 | 585912a | stock 0, liars 1, lie_to_the_end, replaced 8, rate 3, owner_outside, restrictions, hostile-staff | 190 s | **broke** `no_hang` | Reads took over 75 s during a change of relays, while the proxies were starved |
| 4018 | 585912a | stock 0, liars 3, roaming, rate 15, restrictions, small-quorum | 30 s | held |  |
| 4019 | 585912a | stock 0, liars 3, rate 6 | 50 s | **broke** `recovery` | late-pages-after-lies |
| 4020 | 585912a | stock 0, liars 3, rate 6, calamity junk, restrictions |  | held |  |
| 4021 | 585912a | stock 1, liars 3, rate 6, calamity junk | 10 s | held |  |
| 4022 | 585912a | stock 0, rate 6, former-staff | 10 s | **broke** `recovery` | made-up rotations |
| 4023 | 7a89777 | stock 0, liars 1, roaming, lie_to_the_end, replaced 8, rate 15, owner_outside, edits | 230 s | held |  |
| 4024 | 7a89777 | stock 3, liars 1, roaming, rate 15, calamity all-wiped, edits, small-quorum | 40 s | held |  |
| 4025 | 7a89777 | stock 0, liars 1, replaced 2, rate 3, calamity all-wiped, edits, restrictions | 10 s | held |  |
| 4026 | 7a89777 | stock 0, liars 2, rate 15, owner_outside, edits | 40 s | held |  |
| 4027 | 7a89777 | stock 0, roaming, lie_to_the_end, rate 3, owner_outside, edits, hostile-staff |  | held |  |
| 4028 | 7a89777 | stock 8, liars 3, replaced 8, rate 6, former-staff | 170 s | **broke** `move_completes` | Probably made-up-rotation-holds-a-move |
| 4029 | 7a89777 | stock 3, liars 3, replaced 8, rate 6, calamity all-wiped, edits, former-staff | 190 s | **broke** `move_completes` | Probably made-up-rotation-holds-a-move |
| 4030 | 7a89777 | stock 0, liars 3, lie_to_the_end, replaced 8, rate 3, edits, former-staff | 170 s | held |  |
| 4031 | 7a89777 | stock 0, liars 3, replaced 8, rate 6, hostile-staff | 100 s | held |  |
| 4032 | 7a89777 | stock 8, liars 3, rate 6, owner_outside, edits, restrictions | 30 s | held |  |
| 4033 | 7a89777 | stock 1, rate 6, calamity all-wiped, restrictions | 10 s | held |  |
| 4034 | 7a89777 | stock 8, liars 2, rate 15, calamity junk, owner_outside, edits | 30 s | held |  |
| 4035 | 7a89777 | stock 0, liars 2, rate 6, owner_outside | 20 s | held |  |
| 4036 | 7a89777 | stock 0, liars 3, replaced 8, rate 6, calamity junk, edits, restrictions, former-staff | 110 s | **broke** `move_completes` | made-up-rotation-holds-a-move |
| 4037 | 01d5a29 | stock 0, liars 3, rate 6, calamity all-wiped |  | held |  |
| 4038 | 01d5a29 | stock 0, liars 1, rate 6, calamity all-wiped, owner_outside, edits, restrictions |  | held |  |
| 4039 | 01d5a29 | stock 0, liars 3, lie_to_the_end, rate 3, owner_outside, edits, restrictions, former-staff, hostile-staff | 40 s | held |  |
| 4040 | 01d5a29 | stock 0, liars 3, replaced 8, rate 6, owner_outside, restrictions, hostile-staff | 70 s | held |  |
| 4041 | 01d5a29 | stock 0, liars 1, roaming, replaced 8, rate 6, owner_outside, edits | 20 s | held |  |
| 4042 | 01d5a29 | stock 0, liars 2, lie_to_the_end, rate 6, owner_outside, edits |  | held |  |
| 4043 | 01d5a29 | stock 0, liars 3, lie_to_the_end, rate 6, calamity junk, former-staff, hostile-staff |  | held |  |
| 4044 | 01d5a29 | stock 8, liars 2, rate 6, edits, restrictions |  | **broke** `sends_complete` | A false alarm: a queued message was rightly given up during a later lockdown, and that was reported |
| 4045 | 01d5a29 | stock 8, liars 3, roaming, lie_to_the_end, rate 6, owner_outside, edits | 10 s | held |  |
| 4046 | 01d5a29 | stock 8, liars 3, roaming, lie_to_the_end, rate 15 | 80 s | held |  |
| 4047 | 01d5a29 | stock 3, liars 3, roaming, replaced 8, rate 6, owner_outside, edits, hostile-staff | 170 s | **broke** `move_completes` | made-up-rotation-holds-a-move |
| 4048 | 01d5a29 | stock 8, rate 6, calamity junk, owner_outside, former-staff, hostile-staff, small-quorum | 10 s | held |  |
| 4049 | 59a1747 | stock 0, liars 1, roaming, rate 3, calamity junk, edits, former-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 4050 | 59a1747 | stock 1, liars 3, rate 15, calamity all-wiped, edits |  | held |  |
| 4051 | 59a1747 | stock 0, liars 3, roaming, rate 15, calamity junk, former-staff | 50 s | **broke** `prompt_read`, `recovery` | made-up rotations |
| 4052 | 59a1747 | stock 8, liars 1, roaming, lie_to_the_end, rate 6, calamity junk, edits, former-staff |  | held |  |
| 4053 | 59a1747 | stock 0, liars 2, replaced 2, rate 3, calamity junk, owner_outside, hostile-staff |  | **broke** `move_completes` | made-up-rotation-holds-a-move |
| 4054 | 59a1747 | stock 0, roaming, rate 3, calamity junk, edits, hostile-staff |  | held |  |
| 4055 | 59a1747 | stock 1, rate 3, edits, hostile-staff, small-quorum |  | held |  |
| 4056 | 59a1747 | stock 0, lie_to_the_end, rate 3, edits, restrictions, hostile-staff |  | held |  |
| 4057 | 59a1747 | stock 0, liars 1, lie_to_the_end, rate 6, edits, restrictions, former-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 4058 | 59a1747 | stock 8, liars 3, rate 15, calamity junk, owner_outside, edits | 10 s | held |  |
| 4059 | 59a1747 | stock 8, roaming, rate 6, owner_outside, edits, restrictions, small-quorum |  | held |  |
| 4060 | 59a1747 | stock 8, roaming, replaced 2, rate 3, restrictions, hostile-staff |  | **broke** `move_completes` | made-up-rotation-holds-a-move |

## From seed 5000, during the second set of fixes

The first row is from before those fixes, and each later one has more of them. No seed was played twice, other than to trace a failure.

| Commit | Played | Too busy to judge, or not played to the end | Held | Broke |
| --- | --- | --- | --- | --- |
| d93cab1 | 50 | 11 | 29 | 10 |
| 79fc7db | 20 | 5 | 14 | 1 |
| e6438fe | 5 | 1 | 4 | 0 |
| 60572aa | 27 | 5 | 19 | 3 |
| e7af2b4 | 17 | 13 | 3 | 1 |
| 1d9bcab | 6 | 3 | 3 | 0 |
| 7076d5c | 10 | 0 | 10 | 0 |
| 8cf833e | 8 | 2 | 6 | 0 |

- Bugs in bold were first found by that seed.
- The binaries were release builds, after d93cab1 without link-time optimisation. Four seeds ran at once, and briefly up to six, on six cores of a machine that was busy with other work. Homes and relays were in memory.
- The check got stricter meanwhile. From seed 5004 it judges moves among liars, from 6013 it excuses no read for a rotation without keys, and from 6027 it plays mentions.
- Seed 6030 was played three more times with `--lies silent --seconds 45`. With `--also former-staff` it broke `recovery` and `prompt_delivery` on d93cab1 and on 79fc7db. With `--also edits` it held.
- Seed 6063 was played twice more with `--lies endless,junk --seconds 40 --rate 6`, which changes its plan. It held on 60572aa. On d93cab1 some apps' pages were incomplete, which was not traced.
- Seed 6093 was played again on 1d9bcab, and was too busy again. The move ended, but one page broke `edits_arrive`: **removed-device-page-is-not-partial**.
- Most seeds on e7af2b4 were too busy. For part of that time seeds of the black box ran beside them: 9100 to 9102 passed, and the rest were stopped.
- A change of all eight relays was too busy to judge in 15 of 22 seeds, since one Python process carries all the copying.

| Seed | Commit | Plan | Too busy for | Result | Cause |
| --- | --- | --- | --- | --- | --- |
| 5000 | d93cab1 | stock 0, liars 3, rate 6, calamity all-wiped, owner_outside, small-quorum |  | held |  |
| 5001 | d93cab1 | stock 0, liars 3, roaming, rate 6, calamity junk, owner_outside, edits |  | held |  |
| 5002 | d93cab1 | stock 0, liars 3, roaming, lie_to_the_end, rate 6, edits, restrictions, small-quorum |  | held |  |
| 5003 | d93cab1 | stock 8, liars 3, lie_to_the_end, rate 6, edits, restrictions, hostile-staff | 90 s | held |  |
| 5004 | d93cab1 | stock 0, liars 3, roaming, rate 6, restrictions | 10 s | held |  |
| 5005 | d93cab1 | stock 0, liars 3, rate 6 | 40 s | held |  |
| 5006 | d93cab1 | stock 1, liars 3, lie_to_the_end, rate 15, edits, restrictions, former-staff | 40 s | held |  |
| 5007 | d93cab1 | stock 0, liars 3, lie_to_the_end, rate 3, calamity junk, owner_outside | 60 s | held |  |
| 5008 | d93cab1 | stock 0, liars 2, roaming, lie_to_the_end, replaced 8, rate 6, calamity junk, owner_outside, edits | 102 s | **broke** `move_completes` | slow-move: filling the new relays took 155 s among two liars |
| 5009 | d93cab1 | stock 0, roaming, replaced 2, rate 6, calamity junk, small-quorum |  | held |  |
| 5010 | d93cab1 | stock 0, liars 2, lie_to_the_end, rate 6, restrictions, former-staff, hostile-staff | 40 s | **broke** `prompt_read`, `recovery`, `restrictions_hold` | made-up rotations; post-under-a-timeout-stays |
| 5011 | d93cab1 | stock 0, lie_to_the_end, rate 3, calamity junk, owner_outside, edits, small-quorum |  | held |  |
| 5012 | d93cab1 | stock 0, liars 1, roaming, lie_to_the_end, rate 3, edits, restrictions, former-staff, hostile-staff | 10 s | held |  |
| 6000 | d93cab1 | stock 1, liars 2, replaced 8, rate 3, calamity junk, edits, former-staff, hostile-staff | 88 s | held |  |
| 6001 | d93cab1 | stock 8, liars 3, rate 3, edits, restrictions, former-staff, hostile-staff, small-quorum |  | held |  |
| 6002 | d93cab1 | stock 0, liars 3, rate 6, calamity all-wiped, edits, former-staff, hostile-staff, flooding-staff |  | held |  |
| 6003 | d93cab1 | stock 0, liars 3, rate 3, edits, former-staff, small-quorum |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 6004 | d93cab1 | stock 0, liars 1, roaming, rate 15, restrictions, former-staff, flooding-staff | 10 s | held |  |
| 6005 | d93cab1 | stock 0, liars 2, rate 6, calamity junk, replays |  | held |  |
| 6006 | d93cab1 | stock 1, liars 3, rate 15, owner_outside, former-staff, flooding-staff |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 6007 | d93cab1 | stock 3, liars 2, rate 3, calamity all-wiped, owner_outside, edits |  | held |  |
| 6008 | d93cab1 | stock 3, liars 1, lie_to_the_end, rate 15, owner_outside, edits, former-staff, replays |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 6009 | d93cab1 | stock 0, liars 3, rate 15, calamity junk, edits |  | held |  |
| 6010 | d93cab1 | stock 8, liars 2, replaced 2, rate 3, calamity junk, edits, replays |  | held |  |
| 6011 | d93cab1 | stock 0, liars 3, lie_to_the_end, replaced 8, rate 3, flooding-staff |  | held |  |
| 6012 | d93cab1 | stock 0, liars 3, rate 15, calamity junk, edits, hostile-staff |  | held |  |
| 6013 | d93cab1 | stock 0, rate 6, calamity junk, owner_outside |  | held |  |
| 6014 | d93cab1 | stock 8, liars 3, lie_to_the_end, rate 6, calamity all-wiped, edits, former-staff, replays |  | held |  |
| 6015 | d93cab1 | stock 3, liars 2, roaming, rate 15, edits, replays |  | held |  |
| 6016 | d93cab1 | stock 1, liars 3, lie_to_the_end, replaced 2, rate 15, restrictions, small-quorum |  | held |  |
| 6017 | d93cab1 | stock 3, liars 1, rate 6, calamity junk, owner_outside, replays |  | held |  |
| 6018 | d93cab1 | stock 8, liars 3, lie_to_the_end, rate 3, edits, hostile-staff, replays |  | held |  |
| 6019 | d93cab1 | stock 0, liars 3, replaced 2, rate 6, calamity junk, edits, restrictions, hostile-staff |  | **broke** `recovery` | Probably late-pages-after-lies: one app's page took 12 s, 80 s after the last lie |
| 6020 | d93cab1 | stock 8, liars 3, roaming, lie_to_the_end, replaced 8, rate 6, owner_outside, restrictions, hostile-staff | 20 s | **broke** `prompt_read`, `delivery`, `recovery`, `move_completes` | made-up rotations, which also held the move; **lockdown-hides-a-slow-post** |
| 6021 | d93cab1 | stock 1, liars 1, replaced 2, rate 3, owner_outside, edits, restrictions, hostile-staff, small-quorum, replays |  | **broke** `recovery`, `move_completes` | made-up rotations, which also held the move |
| 6022 | d93cab1 | stock 0, liars 3, replaced 2, rate 6, owner_outside, edits |  | held |  |
| 6023 | d93cab1 | stock 1, liars 3, rate 3, edits, replays |  | held |  |
| 6024 | d93cab1 | stock 0, liars 1, rate 3, calamity all-wiped, owner_outside, edits, restrictions, flooding-staff |  | **broke** `exit_codes` | **all-wiped-sure-answer** |
| 6025 | d93cab1 | stock 1, liars 3, lie_to_the_end, rate 6, restrictions, hostile-staff, small-quorum |  | held |  |
| 6026 | d93cab1 | stock 0, liars 3, roaming, lie_to_the_end, rate 15, edits, replays, flooding-staff |  | held |  |
| 6027 | d93cab1 | stock 8, liars 3, rate 6, owner_outside, edits, flooding-staff |  | held |  |
| 6028 | d93cab1 | stock 0, roaming, lie_to_the_end, rate 6, calamity junk, edits, former-staff, small-quorum, replays, mentions |  | **broke** `prompt_read`, `recovery` | made-up rotations |
| 6029 | d93cab1 | stock 0, liars 3, roaming, lie_to_the_end, replaced 8, rate 6, restrictions, hostile-staff |  | held |  |
| 6030 | d93cab1 | stock 0, liars 3, lie_to_the_end, rate 6, former-staff |  | **broke** `recovery` | **former-staff-slow-every-start** |
| 6031 | d93cab1 | stock 0, liars 3, replaced 2, rate 6, edits, restrictions, former-staff |  | **broke** `recovery`, `move_completes` | made-up rotations, which also held the move |
| 6032 | d93cab1 | stock 8, liars 3, rate 6, calamity all-wiped, owner_outside, former-staff, flooding-staff, mentions |  | held |  |
| 6033 | d93cab1 | stock 0, liars 1, roaming, replaced 2, rate 6, restrictions, hostile-staff, replays, mentions |  | **broke** `prompt_read`, `recovery`, `move_completes` | made-up rotations, which also held the move |
| 6034 | d93cab1 | stock 0, liars 3, lie_to_the_end, rate 6, edits, restrictions, mentions |  | held |  |
| 6035 | d93cab1 | stock 0, liars 3, lie_to_the_end, replaced 8, rate 6, calamity junk, edits |  | held |  |
| 6036 | d93cab1 | stock 1, liars 2, lie_to_the_end, rate 6, flooding-staff |  | held |  |
| 6037 | 79fc7db | stock 0, liars 2, rate 6, owner_outside, former-staff, mentions |  | held |  |
| 6038 | 79fc7db | stock 8, liars 1, rate 6, edits |  | held |  |
| 6039 | 79fc7db | stock 3, liars 3, replaced 2, rate 6, calamity all-wiped, owner_outside, edits, former-staff, hostile-staff, mentions |  | held |  |
| 6040 | 79fc7db | stock 0, liars 2, rate 15, calamity all-wiped, owner_outside, edits, hostile-staff, mentions |  | held |  |
| 6041 | 79fc7db | stock 0, liars 3, rate 6, edits, former-staff, replays | 10 s | held |  |
| 6042 | 79fc7db | stock 3, liars 1, roaming, replaced 2, rate 6, owner_outside, edits |  | held |  |
| 6043 | 79fc7db | stock 3, lie_to_the_end, rate 6, owner_outside, edits, flooding-staff |  | held |  |
| 6044 | 79fc7db | stock 3, liars 3, lie_to_the_end, rate 3, mentions |  | held |  |
| 6045 | 79fc7db | stock 8, liars 1, lie_to_the_end, replaced 8, rate 15, calamity junk, former-staff, mentions | 120 s | held |  |
| 6046 | 79fc7db | stock 0, liars 3, roaming, rate 15, owner_outside, edits, former-staff, hostile-staff | 20 s | held |  |
| 6047 | 79fc7db | stock 0, liars 3, replaced 2, rate 6, owner_outside, replays, mentions |  | held |  |
| 6048 | 79fc7db | stock 0, liars 1, rate 6, calamity junk, edits, restrictions, former-staff |  | held |  |
| 6049 | 79fc7db | stock 0, roaming, replaced 2, rate 15, edits, restrictions, replays |  | held |  |
| 6050 | 79fc7db | stock 0, liars 3, roaming, lie_to_the_end, replaced 8, rate 6, calamity junk, owner_outside, edits | 50 s | **broke** `move_completes` | slow-move |
| 6051 | 79fc7db | stock 3, liars 1, lie_to_the_end, rate 6, calamity all-wiped, owner_outside, edits, restrictions, mentions |  | held |  |
| 6052 | 79fc7db | stock 0, liars 1, roaming, replaced 2, rate 15, owner_outside, edits, replays |  | held |  |
| 6053 | 79fc7db | stock 0, liars 3, roaming, rate 3, edits, hostile-staff | 10 s | held |  |
| 6054 | 79fc7db | stock 0, liars 3, replaced 2, rate 15, calamity junk, flooding-staff, mentions |  | held |  |
| 6055 | 79fc7db | stock 0, liars 3, roaming, lie_to_the_end, rate 15, calamity junk, owner_outside, restrictions, small-quorum, replays, flooding-staff |  | **broke** `delivery` | lockdown-hides-a-slow-post |
| 6056 | 79fc7db | stock 1, liars 1, rate 6, calamity junk, edits |  | held |  |
| 6057 | e6438fe | stock 1, liars 3, rate 6, edits, restrictions, hostile-staff, small-quorum, mentions |  | held |  |
| 6058 | e6438fe | stock 0, liars 3, rate 15, owner_outside, edits, restrictions, mentions |  | held |  |
| 6059 | e6438fe | stock 3, liars 3, roaming, rate 15, restrictions, hostile-staff, replays, mentions |  | held |  |
| 6060 | e6438fe | stock 0, liars 2, replaced 8, rate 6, edits, hostile-staff, mentions |  | held |  |
| 6061 | e6438fe | stock 8, liars 1, replaced 8, rate 6, calamity all-wiped, edits, restrictions, former-staff, hostile-staff, flooding-staff, mentions | 122 s | held |  |
| 6062 | 60572aa | stock 3, liars 1, rate 15, edits, replays, mentions |  | held |  |
| 6063 | 60572aa | stock 1, liars 1, lie_to_the_end, rate 15, edits |  | **broke** `recovery` | **liar-holds-the-void-listing** |
| 6064 | 60572aa | stock 0, liars 3, replaced 2, rate 6, calamity junk, replays |  | held |  |
| 6065 | 60572aa | stock 0, replaced 8, rate 6, owner_outside, restrictions, hostile-staff |  | held |  |
| 6066 | 60572aa | stock 1, liars 3, lie_to_the_end, rate 6, owner_outside, edits, small-quorum, replays |  | held |  |
| 6067 | 60572aa | stock 3, liars 2, rate 15, hostile-staff, replays |  | held |  |
| 6068 | 60572aa | stock 3, liars 1, rate 15, calamity all-wiped, owner_outside, edits, flooding-staff, mentions |  | held |  |
| 6069 | 60572aa | stock 0, liars 2, lie_to_the_end, replaced 8, rate 6, edits, mentions |  | held |  |
| 6070 | 60572aa | stock 0, liars 1, roaming, lie_to_the_end, rate 3, calamity junk, owner_outside |  | held |  |
| 6071 | 60572aa | stock 1, liars 3, rate 6, hostile-staff, mentions |  | held |  |
| 6072 | 60572aa | stock 0, liars 1, rate 6, calamity all-wiped, edits, hostile-staff, mentions |  | held |  |
| 6073 | 60572aa | stock 0, liars 1, roaming, lie_to_the_end, rate 6, owner_outside, restrictions, small-quorum, mentions |  | **broke** `prompt_read`, `delivery` | lockdown-hides-a-slow-post; late-pages-after-lies: one relay held requests back, and a page took the app's 12 s |
| 6074 | 60572aa | stock 0, liars 3, lie_to_the_end, replaced 2, rate 15, edits, restrictions, hostile-staff, replays, flooding-staff, mentions | 20 s | held |  |
| 6075 | 60572aa | stock 0, liars 3, roaming, replaced 8, rate 3, calamity all-wiped, edits, former-staff, replays, flooding-staff | 40 s | held |  |
| 6076 | 60572aa | stock 0, replaced 2, rate 15, owner_outside, edits |  | held |  |
| 6077 | 60572aa | stock 8, liars 3, roaming, lie_to_the_end, replaced 8, rate 15, calamity junk, edits, restrictions, replays, mentions | 52 s | held |  |
| 6078 | 60572aa | stock 3, liars 1, lie_to_the_end, rate 6, calamity junk, owner_outside, replays, flooding-staff, mentions |  | held |  |
| 6079 | 60572aa | stock 3, liars 3, lie_to_the_end, rate 3, edits |  | held |  |
| 6080 | 60572aa | stock 8, liars 1, replaced 8, rate 3, calamity junk, owner_outside, edits, restrictions, former-staff, small-quorum, replays | 10 s | held |  |
| 6081 | 60572aa | stock 0, liars 3, roaming, lie_to_the_end, rate 15, calamity junk, owner_outside, edits, restrictions, former-staff, small-quorum, mentions |  | **broke** `recovery` | Probably former-staff-slow-every-start |
| 6082 | 60572aa | stock 0, liars 1, roaming, rate 6, calamity junk, edits, hostile-staff, mentions |  | held |  |
| 6083 | 60572aa | stock 3, liars 3, rate 3, owner_outside, edits, restrictions, former-staff |  | held |  |
| 6084 | 60572aa | stock 0, liars 3, rate 15, calamity junk, edits |  | held |  |
| 6085 | 60572aa | stock 3, liars 2, roaming, lie_to_the_end, replaced 8, rate 6, mentions |  | held |  |
| 6086 | 60572aa | stock 0, roaming, replaced 8, rate 6, edits, hostile-staff, mentions | 10 s | held |  |
| 6087 | 60572aa | stock 0, liars 3, rate 15, replays, mentions |  | held |  |
| 6088 | 60572aa | stock 0, liars 2, rate 6, restrictions, mentions |  | held |  |
| 6089 | e7af2b4 | stock 8, liars 3, rate 6, owner_outside, edits, former-staff, replays |  | held |  |
| 6090 | e7af2b4 | stock 0, liars 1, rate 15, owner_outside, restrictions, former-staff, flooding-staff, mentions |  | held |  |
| 6091 | e7af2b4 | stock 0, liars 3, rate 3, calamity junk, owner_outside, small-quorum, flooding-staff |  | **broke** `prompt_read` | Not traced: one page that was under way when two relays were killed said after 5 s that it was partial, with six honest relays in reach |
| 6092 | e7af2b4 | stock 0, roaming, replaced 2, rate 6, edits, former-staff, hostile-staff |  | held |  |
| 6093 | e7af2b4 | stock 0, liars 2, replaced 8, rate 6, calamity junk, owner_outside, edits, former-staff, small-quorum | 146 s | **broke** `move_completes` | Three times the public channels stayed owed for a rotation that former staff had made up. The proxy was half a second behind, and the cause was not traced further |
| 6094 | e7af2b4 | stock 1, liars 2, rate 15, calamity junk, owner_outside, edits, restrictions, former-staff, mentions | 80 s | held |  |
| 6095 | e7af2b4 |  |  | not played to the end | The proxy fell a second behind in a change of all the relays, and the run overran its time |
| 6096 | e7af2b4 | stock 0, liars 1, roaming, lie_to_the_end, replaced 2, rate 3, calamity junk, edits, former-staff, hostile-staff, mentions | 80 s | **broke** `prompt_read` | Probably liar-holds-the-void-listing |
| 6097 | e7af2b4 | stock 0, liars 3, roaming, replaced 2, rate 6, owner_outside, edits, mentions | 40 s | held |  |
| 6098 | e7af2b4 | stock 0, liars 2, rate 15, calamity junk, edits, restrictions, former-staff, mentions | 10 s | held |  |
| 6099 | e7af2b4 | stock 1, liars 2, roaming, rate 15, former-staff | 60 s | held |  |
| 6100 | e7af2b4 | stock 1, liars 3, replaced 8, rate 3, owner_outside, restrictions | 40 s | held |  |
| 6101 | e7af2b4 | stock 8, liars 1, roaming, rate 15, calamity junk, edits, restrictions, mentions | 20 s | held |  |
| 6102 | e7af2b4 | stock 3, roaming, lie_to_the_end, rate 3, calamity junk, small-quorum, mentions | 20 s | held |  |
| 6103 | e7af2b4 | stock 0, liars 1, lie_to_the_end, replaced 8, rate 15, calamity junk, former-staff | 90 s | held |  |
| 6104 | e7af2b4 | stock 0, liars 3, roaming, rate 6, edits, former-staff | 20 s | held |  |
| 6105 | e7af2b4 | stock 1, liars 3, rate 6, owner_outside, edits, restrictions, hostile-staff, small-quorum, mentions | 10 s | held |  |
| 6106 | 1d9bcab | stock 1, liars 3, rate 3, owner_outside, edits, restrictions |  | held |  |
| 6107 | 1d9bcab | stock 8, liars 3, rate 3, former-staff, replays, flooding-staff, mentions |  | held |  |
| 6108 | 1d9bcab | stock 0, liars 3, rate 6, edits | 10 s | held |  |
| 6109 | 1d9bcab | stock 8, liars 3, rate 6, former-staff | 30 s | held |  |
| 6110 | 1d9bcab | stock 0, liars 3, replaced 8, rate 6, owner_outside, edits, former-staff | 40 s | held |  |
| 6111 | 1d9bcab | stock 1, liars 1, replaced 2, rate 6, calamity junk, edits, flooding-staff |  | held |  |
| 6112 | 7076d5c | stock 0, liars 3, roaming, rate 6, calamity junk, owner_outside, restrictions, replays |  | held |  |
| 6113 | 7076d5c | stock 0, liars 3, roaming, rate 3, owner_outside, replays, mentions |  | held |  |
| 6114 | 7076d5c | stock 0, liars 3, rate 3, edits, mentions |  | held |  |
| 6115 | 7076d5c | stock 0, liars 2, roaming, rate 6, owner_outside, edits, restrictions |  | held |  |
| 6116 | 7076d5c | stock 0, liars 2, rate 6, restrictions, hostile-staff, replays |  | held |  |
| 6117 | 7076d5c | stock 0, liars 3, roaming, rate 15, edits |  | held |  |
| 6118 | 7076d5c | stock 0, liars 3, lie_to_the_end, rate 15, calamity junk, restrictions, replays |  | held |  |
| 6119 | 7076d5c | stock 0, liars 3, rate 6, calamity all-wiped, edits, mentions |  | held |  |
| 6120 | 7076d5c | stock 0, liars 3, rate 6, calamity junk, former-staff |  | held |  |
| 6121 | 7076d5c | stock 3, rate 15, flooding-staff |  | held |  |
| 6122 | 8cf833e | stock 0, rate 3, calamity junk, edits, restrictions, replays, mentions |  | held |  |
| 6123 | 8cf833e | stock 8, liars 3, lie_to_the_end, rate 6, owner_outside, edits, restrictions, mentions |  | held |  |
| 6124 | 8cf833e | stock 8, liars 3, rate 6, former-staff |  | held |  |
| 6125 | 8cf833e | stock 0, liars 2, rate 3, edits |  | held |  |
| 6126 | 8cf833e | stock 8, liars 3, lie_to_the_end, rate 3, calamity all-wiped, owner_outside, restrictions, former-staff |  | held |  |
| 6127 | 8cf833e | stock 0, liars 3, roaming, rate 6, calamity junk, owner_outside, edits, flooding-staff, mentions | 10 s | held |  |
| 6128 | 8cf833e | stock 0, liars 2, replaced 8, rate 15, calamity junk, edits, former-staff, replays, mentions | 70 s | held |  |
| 6129 | 8cf833e | stock 0, liars 3, lie_to_the_end, rate 6, calamity junk, former-staff |  | held |  |

## From seed 7000, during the third set of fixes

The first two rows are from before those fixes, and each later one has more of them. No seed was played twice, other than to trace a failure or to try its fix.

| Commit | Played | Too busy to judge, or not played to the end | Held | Broke |
| --- | --- | --- | --- | --- |
| 8cf833e | 5 | 4 | 1 | 0 |
| 178b0d5 | 47 | 11 | 30 | 6 |
| 0703215 | 13 | 1 | 10 | 2 |
| 8aeddb1 | 17 | 1 | 15 | 1 |
| 4086717 | 15 | 1 | 13 | 1 |
| 92c6b5d | 20 | 2 | 17 | 1 |
| 5ba22e0 | 9 | 2 | 6 | 1 |
| ed11e61 | 8 | 1 | 7 | 0 |

- Bugs in bold were first found under load. In no run was a saved message or staff action gone at the end, a message sealed under a stale key, or one read by an account that its key had locked out.
- The binaries were release builds, after 178b0d5 without link-time optimisation. Up to five seeds ran at once, on six cores of a machine that was busy with other work. Homes and relays were in memory.
- The check got stricter meanwhile. From seed 7012 it judges reads and deadlines during a change of relays, and from 7020 it plays timeouts.
- [Its proxy got faster](../a-move-under-load.md) up to seed 7015. From 7013 on, a change of all eight relays was too busy to judge in 5 of 21 seeds.
- Seeds 6093 and 6095 were each played three times while the proxy was being mended, and all but the last play of each were too busy. One of those, of 6095, broke `move_completes`. In the last plays, on 178b0d5, both changes ended. Seed 6095 held, and 6093 broke `prompt_read` through move-spoils-reads.
- Two calm runs with `--replace 8` broke `prompt_read` in the same way on 178b0d5. One was played again on 4086717 and held, as did seeds 7034 and 7035.
- Seed 7045 was played twice more on 0703215, to trace it. It held, but commands still took 4 to 9 s.
- Seeds 9200 to 9229 of the black box were played on 488f797, four at once. 29 passed, and 9217 broke `live`: **rotations-starve-old-gaps**. Seed 8023 passed on 4086717.
- Seed 7102 was played again on 5ba22e0. It was too busy for 56 s, and broke `move_completes` and `prompt_send`.

| Seed | Commit | Plan | Too busy for | Result | Cause |
| --- | --- | --- | --- | --- | --- |
| 7000 | 8cf833e | stock 0, liars 3, roaming, rate 3, calamity junk, owner_outside, edits, former-staff, hostile-staff, mentions | 40 s | held |  |
| 7001 | 8cf833e | stock 8, rate 6, hostile-staff, replays | 30 s | held |  |
| 7002 | 8cf833e | stock 8, replaced 8, rate 6, edits, former-staff | 90 s | held |  |
| 7003 | 8cf833e | stock 3, liars 3, replaced 2, rate 6, edits | 60 s | held |  |
| 7004 | 8cf833e | stock 0, liars 1, rate 3, owner_outside, former-staff |  | held |  |
| 7005 | 178b0d5 | stock 0, liars 3, lie_to_the_end, rate 6, calamity junk, owner_outside, replays, flooding-staff, mentions |  | held |  |
| 7006 | 178b0d5 | stock 0, liars 3, roaming, lie_to_the_end, replaced 8, rate 3, restrictions, former-staff, replays, mentions | 72 s | held |  |
| 7007 | 178b0d5 | stock 8, liars 3, lie_to_the_end, replaced 2, rate 15, owner_outside, hostile-staff, flooding-staff | 180 s | **broke** `move_completes` | The proxy was behind for nearly the whole move, on eight stock relays at 15 messages a second |
| 7008 | 178b0d5 | stock 8, liars 3, rate 3, restrictions | 10 s | held |  |
| 7009 | 178b0d5 | stock 3, replaced 8, rate 6, calamity junk, owner_outside, former-staff, replays, mentions | 100 s | held |  |
| 7010 | 178b0d5 | stock 0, lie_to_the_end, rate 6, mentions |  | held |  |
| 7011 | 178b0d5 | stock 8, rate 6, owner_outside, former-staff, flooding-staff | 10 s | held |  |
| 7012 | 178b0d5 | stock 1, roaming, rate 6, calamity all-wiped, mentions |  | held |  |
| 7013 | 178b0d5 | stock 1, liars 3, roaming, replaced 2, rate 3, flooding-staff |  | held |  |
| 7014 | 178b0d5 | stock 0, roaming, rate 3, owner_outside, restrictions |  | held |  |
| 7015 | 178b0d5 | stock 8, liars 1, roaming, lie_to_the_end, replaced 8, rate 3, calamity junk, owner_outside, edits, restrictions, replays, mentions | 10 s | held |  |
| 7016 | 178b0d5 | stock 0, rate 6, owner_outside, edits, restrictions, former-staff, small-quorum, replays |  | held |  |
| 7017 | 178b0d5 | stock 0, liars 3, roaming, lie_to_the_end, rate 6, mentions |  | held |  |
| 7018 | 178b0d5 | stock 0, liars 1, lie_to_the_end, rate 6, edits, restrictions, hostile-staff, mentions |  | held |  |
| 7019 | 178b0d5 | stock 0, liars 3, rate 3, owner_outside, edits, restrictions, replays, mentions |  | held |  |
| 7020 | 178b0d5 | stock 0, liars 2, roaming, replaced 2, rate 6, edits, mentions |  | held |  |
| 7021 | 178b0d5 | stock 3, liars 3, roaming, replaced 2, rate 6, owner_outside, edits, hostile-staff, replays |  | held |  |
| 7022 | 178b0d5 | stock 0, liars 1, replaced 2, rate 15, calamity junk, owner_outside, former-staff, hostile-staff, mentions, timeouts |  | **broke** `prompt_read` | **move-spoils-reads** |
| 7023 | 178b0d5 | stock 1, liars 3, replaced 8, rate 6, former-staff, replays, mentions |  | held |  |
| 7024 | 178b0d5 | stock 0, liars 3, replaced 8, rate 6, former-staff, hostile-staff, flooding-staff, mentions, timeouts |  | **broke** `prompt_read` | move-spoils-reads |
| 7025 | 178b0d5 | stock 0, rate 6, edits, former-staff, mentions, timeouts |  | held |  |
| 7026 | 178b0d5 | stock 1, roaming, replaced 8, rate 6, mentions, timeouts |  | held |  |
| 7027 | 178b0d5 | stock 0, lie_to_the_end, rate 6, owner_outside, edits, former-staff |  | held |  |
| 7028 | 178b0d5 | stock 8, liars 2, rate 15, owner_outside, edits, hostile-staff |  | held |  |
| 7029 | 178b0d5 | stock 0, lie_to_the_end, rate 6, owner_outside, restrictions, replays |  | held |  |
| 7030 | 178b0d5 | stock 1, liars 2, roaming, rate 6, former-staff, hostile-staff, small-quorum, flooding-staff |  | held |  |
| 7031 | 178b0d5 | stock 0, liars 3, roaming, lie_to_the_end, replaced 2, rate 6, mentions, timeouts |  | held |  |
| 7032 | 178b0d5 | stock 0, liars 3, rate 6, edits, replays, mentions, timeouts |  | held |  |
| 7033 | 178b0d5 | stock 3, liars 3, rate 6, owner_outside, edits, former-staff, mentions, timeouts |  | held |  |
| 7034 | 178b0d5 | stock 3, liars 2, replaced 8, rate 3, edits, former-staff, small-quorum |  | **broke** `prompt_read` | move-spoils-reads |
| 7035 | 178b0d5 | stock 0, liars 3, rate 6, calamity junk, owner_outside, restrictions, former-staff |  | **broke** `restrictions_hold` | **second-lockdown-shows-posts** |
| 7036 | 178b0d5 | stock 0, liars 1, rate 6, owner_outside, hostile-staff, small-quorum |  | held |  |
| 7037 | 178b0d5 | stock 8, rate 15, edits, small-quorum, timeouts |  | held |  |
| 7038 | 178b0d5 | stock 8, liars 3, rate 6, calamity junk, edits, small-quorum, replays |  | held |  |
| 7039 | 178b0d5 | stock 1, liars 2, roaming, rate 6, calamity junk, restrictions, flooding-staff, mentions |  | held |  |
| 7040 | 178b0d5 | stock 1, liars 3, roaming, rate 6, edits, restrictions, hostile-staff, mentions |  | held |  |
| 7041 | 178b0d5 | stock 0, liars 1, roaming, lie_to_the_end, rate 15, calamity junk, owner_outside, restrictions, former-staff, mentions, timeouts |  | **broke** `recovery` | Probably former-staff-junk-slows-reads, beside one liar |
| 7042 | 178b0d5 | stock 0, liars 3, roaming, rate 6, edits, restrictions, mentions, timeouts |  | held |  |
| 7043 | 178b0d5 | stock 0, liars 1, roaming, lie_to_the_end, rate 6, owner_outside, restrictions, former-staff, mentions |  | held |  |
| 7044 | 178b0d5 | stock 0, liars 2, rate 6, restrictions, timeouts |  | held |  |
| 7045 | 178b0d5 | stock 0, liars 1, rate 6, owner_outside, edits, former-staff, replays, mentions |  | **broke** `prompt_read` | **former-staff-junk-slows-reads** |
| 7046 | 178b0d5 | stock 8, liars 1, replaced 8, rate 6, calamity all-wiped, edits, timeouts |  | held |  |
| 7047 | 178b0d5 | stock 3, liars 2, replaced 8, rate 6, calamity junk, owner_outside, edits, former-staff, replays, mentions, timeouts | 20 s | held |  |
| 7048 | 178b0d5 | stock 8, liars 3, rate 15, owner_outside, former-staff, replays, timeouts | 50 s | held |  |
| 7049 | 178b0d5 | stock 8, liars 3, roaming, rate 3, edits, restrictions, former-staff, mentions, timeouts | 10 s | held |  |
| 7050 | 178b0d5 | stock 1, liars 2, replaced 2, rate 6, calamity junk, owner_outside, edits, restrictions, hostile-staff, replays | 10 s | **broke** `prompt_read` | move-spoils-reads |
| 7051 | 178b0d5 | stock 0, liars 3, replaced 2, rate 15, calamity all-wiped, owner_outside | 10 s | **broke** `prompt_read` | move-spoils-reads |
| 7052 | 0703215 | stock 8, liars 3, lie_to_the_end, rate 6, owner_outside, edits, small-quorum, replays, mentions |  | held |  |
| 7053 | 0703215 | stock 0, liars 3, rate 6, calamity junk, restrictions, hostile-staff, timeouts |  | held |  |
| 7054 | 0703215 | stock 0, liars 3, roaming, lie_to_the_end, rate 6, calamity junk, owner_outside, edits, hostile-staff, mentions |  | **broke** `prompt_delivery` | **follow-waits-for-history** |
| 7055 | 0703215 | stock 8, liars 1, roaming, replaced 8, rate 15, edits, replays, mentions, timeouts |  | held |  |
| 7056 | 0703215 | stock 0, liars 1, roaming, rate 6, owner_outside, restrictions, hostile-staff, mentions |  | held |  |
| 7057 | 0703215 | stock 0, liars 2, lie_to_the_end, rate 3, small-quorum |  | **broke** `recovery` | late-pages-after-lies: two relays held requests back, and then answered late and out of order |
| 7058 | 0703215 | stock 0, liars 3, rate 6, edits, small-quorum, replays, flooding-staff, mentions, timeouts |  | held |  |
| 7059 | 0703215 | stock 3, roaming, lie_to_the_end, rate 3, edits, mentions |  | held |  |
| 7060 | 0703215 | stock 0, liars 2, rate 3, owner_outside, edits, mentions |  | held |  |
| 7061 | 0703215 | stock 3, lie_to_the_end, rate 6, owner_outside, edits, mentions, timeouts |  | held |  |
| 7062 | 0703215 | stock 1, liars 3, lie_to_the_end, replaced 2, rate 15, calamity junk, flooding-staff, mentions, timeouts | 10 s | **broke** `prompt_read`, `exactly_once` | **moved-post-on-two-pages**, which a fix had brought; probably move-spoils-reads |
| 7063 | 0703215 | stock 0, liars 3, roaming, rate 6, owner_outside, edits, former-staff, replays, mentions, timeouts |  | held |  |
| 7064 | 0703215 | stock 0, lie_to_the_end, rate 6, edits, replays |  | held |  |
| 7065 | 8aeddb1 | stock 0, liars 3, lie_to_the_end, rate 15, calamity junk, owner_outside, edits, replays, flooding-staff | 10 s | held |  |
| 7066 | 8aeddb1 | stock 8, liars 1, rate 3, owner_outside, replays, timeouts |  | held |  |
| 7067 | 8aeddb1 | stock 0, roaming, lie_to_the_end, rate 3, calamity junk, owner_outside, timeouts |  | held |  |
| 7068 | 8aeddb1 | stock 1, liars 2, roaming, lie_to_the_end, rate 3, restrictions, flooding-staff, mentions |  | held |  |
| 7069 | 8aeddb1 | stock 0, liars 3, rate 3, owner_outside, edits, restrictions |  | held |  |
| 7070 | 8aeddb1 | stock 0, replaced 8, rate 15, owner_outside, edits, restrictions, former-staff, mentions |  | **broke** `prompt_read` | move-spoils-reads |
| 7071 | 8aeddb1 | stock 0, liars 3, roaming, lie_to_the_end, rate 6, calamity junk, owner_outside, edits, restrictions, mentions |  | held |  |
| 7072 | 8aeddb1 | stock 0, liars 3, rate 6, calamity junk, restrictions, former-staff, small-quorum, flooding-staff, mentions |  | held |  |
| 7073 | 8aeddb1 | stock 3, liars 2, rate 6, owner_outside, mentions |  | held |  |
| 7074 | 8aeddb1 | stock 0, liars 3, lie_to_the_end, rate 6, owner_outside, former-staff, small-quorum, mentions |  | held |  |
| 7075 | 8aeddb1 | stock 0, liars 3, lie_to_the_end, rate 6, restrictions, former-staff, flooding-staff, mentions |  | held |  |
| 7076 | 8aeddb1 | stock 0, liars 2, roaming, rate 15, hostile-staff, timeouts |  | held |  |
| 7077 | 8aeddb1 | stock 0, liars 3, rate 3, calamity all-wiped, owner_outside, restrictions, hostile-staff, small-quorum, replays, mentions |  | held |  |
| 7078 | 8aeddb1 | stock 3, liars 2, roaming, lie_to_the_end, replaced 8, rate 3, calamity junk, owner_outside, edits, restrictions, hostile-staff |  | held |  |
| 7079 | 8aeddb1 | stock 0, liars 1, rate 15, calamity junk, restrictions |  | held |  |
| 7080 | 8aeddb1 | stock 0, liars 3, lie_to_the_end, rate 6, edits, former-staff |  | held |  |
| 7081 | 8aeddb1 | stock 0, liars 2, lie_to_the_end, rate 15, edits, hostile-staff |  | held |  |
| 7082 | 4086717 | stock 8, replaced 2, rate 3, calamity junk, owner_outside, edits, small-quorum, mentions, timeouts |  | held |  |
| 7083 | 4086717 | stock 8, liars 3, roaming, replaced 8, rate 3, calamity all-wiped, owner_outside, edits, restrictions, hostile-staff, replays, flooding-staff | 40 s | held |  |
| 7084 | 4086717 | stock 3, liars 1, rate 6, restrictions, hostile-staff, replays, mentions |  | held |  |
| 7085 | 4086717 | stock 0, liars 3, lie_to_the_end, rate 15, edits, mentions, timeouts |  | held |  |
| 7086 | 4086717 | stock 8, rate 6, edits, former-staff |  | held |  |
| 7087 | 4086717 | stock 0, rate 6, owner_outside, edits, hostile-staff, mentions, timeouts |  | held |  |
| 7088 | 4086717 | stock 0, rate 15, edits, restrictions, hostile-staff, replays |  | held |  |
| 7089 | 4086717 | stock 3, liars 3, replaced 8, rate 6, edits, restrictions, replays, timeouts |  | held |  |
| 7090 | 4086717 | stock 0, lie_to_the_end, rate 15, owner_outside, edits, hostile-staff, timeouts |  | held |  |
| 7091 | 4086717 | stock 1, liars 3, lie_to_the_end, replaced 8, rate 6, calamity junk, timeouts |  | held |  |
| 7092 | 4086717 | stock 0, liars 3, rate 3, calamity junk, owner_outside, replays, mentions |  | held |  |
| 7093 | 4086717 | stock 8, liars 1, lie_to_the_end, rate 3, owner_outside, edits, restrictions, hostile-staff, replays, flooding-staff, mentions |  | **broke** `recovery` | late-pages-after-lies: one relay answered late and out of order, among eight stock ones |
| 7094 | 4086717 | stock 0, lie_to_the_end, rate 3, calamity all-wiped, edits, flooding-staff |  | held |  |
| 7095 | 4086717 | stock 0, liars 3, rate 6, calamity junk, owner_outside |  | held |  |
| 7096 | 4086717 | stock 0, lie_to_the_end, rate 15, former-staff, small-quorum, replays, flooding-staff, mentions |  | held |  |
| 7097 | 92c6b5d | stock 0, liars 3, lie_to_the_end, rate 3, calamity junk, flooding-staff, mentions |  | held |  |
| 7098 | 92c6b5d | stock 0, liars 3, rate 6, owner_outside, restrictions, former-staff, mentions, timeouts |  | held |  |
| 7099 | 92c6b5d | stock 0, lie_to_the_end, rate 15, calamity junk, restrictions, mentions |  | held |  |
| 7100 | 92c6b5d | stock 1, liars 3, lie_to_the_end, replaced 8, rate 6, calamity all-wiped, owner_outside, restrictions, replays, mentions |  | held |  |
| 7101 | 92c6b5d | stock 0, liars 2, lie_to_the_end, replaced 8, rate 6, owner_outside, edits, replays, mentions |  | **broke** `prompt_read` | Probably no bug: two former relays lied while a listed one was down, so one page called itself incomplete. The check counts only the listed one |
| 7102 | 92c6b5d | stock 1, liars 2, lie_to_the_end, replaced 8, rate 15, calamity all-wiped, edits, former-staff | 110 s | **broke** `move_completes` | **move-after-a-wipe** |
| 7103 | 92c6b5d | stock 0, lie_to_the_end, rate 6, owner_outside, edits, restrictions, mentions, timeouts |  | held |  |
| 7104 | 92c6b5d | stock 3, liars 3, roaming, replaced 8, rate 15, calamity junk, edits, restrictions, hostile-staff, timeouts | 132 s | **broke** `move_completes` | The proxy was behind for nearly the whole move. Played again it was less so, and the move ended |
| 7105 | 92c6b5d | stock 0, liars 3, lie_to_the_end, rate 6, restrictions, replays, mentions |  | held |  |
| 7106 | 92c6b5d | stock 0, liars 2, roaming, rate 6, hostile-staff, mentions |  | held |  |
| 7107 | 92c6b5d | stock 0, liars 3, rate 15, calamity all-wiped, restrictions, former-staff, hostile-staff, mentions |  | held |  |
| 7108 | 92c6b5d | stock 0, liars 3, replaced 8, rate 3, calamity all-wiped, owner_outside, former-staff, replays, mentions |  | held |  |
| 7109 | 92c6b5d | stock 0, liars 3, roaming, lie_to_the_end, rate 6, timeouts |  | held |  |
| 7110 | 92c6b5d | stock 0, liars 3, rate 6, calamity junk, edits, former-staff, small-quorum, replays, flooding-staff |  | held |  |
| 7111 | 92c6b5d | stock 0, liars 3, roaming, replaced 8, rate 6, calamity all-wiped, owner_outside, edits, restrictions, former-staff |  | held |  |
| 7112 | 92c6b5d | stock 0, liars 3, rate 6, calamity all-wiped, small-quorum, flooding-staff |  | held |  |
| 7113 | 92c6b5d | stock 0, liars 3, roaming, rate 15, owner_outside, edits, timeouts |  | held |  |
| 7114 | 92c6b5d | stock 0, liars 2, rate 15, owner_outside, edits, replays, flooding-staff, timeouts |  | held |  |
| 7115 | 92c6b5d | stock 3, liars 2, rate 6, calamity junk, edits, replays |  | held |  |
| 7116 | 92c6b5d | stock 8, liars 1, lie_to_the_end, rate 15 |  | held |  |
| 7117 | 5ba22e0 | stock 1, liars 1, rate 3, owner_outside, restrictions, hostile-staff, replays, mentions |  | held |  |
| 7118 | 5ba22e0 | stock 8, liars 1, roaming, rate 15, calamity junk, owner_outside, edits, former-staff | 20 s | held |  |
| 7119 | 5ba22e0 | stock 3, liars 3, rate 6, edits, restrictions, former-staff, timeouts | 10 s | held |  |
| 7120 | 5ba22e0 | stock 0, liars 1, lie_to_the_end, rate 3, owner_outside, edits, hostile-staff, mentions, timeouts |  | held |  |
| 7121 | 5ba22e0 | stock 0, liars 3, lie_to_the_end, rate 3, former-staff, replays, mentions |  | held |  |
| 7122 | 5ba22e0 | stock 8, liars 1, lie_to_the_end, replaced 8, rate 15, mentions, timeouts |  | **broke** `prompt_read` | **page-at-a-new-list** |
| 7123 | 5ba22e0 | stock 0, rate 6, calamity all-wiped, edits, restrictions, hostile-staff, small-quorum, flooding-staff |  | held |  |
| 7124 | 5ba22e0 | stock 0, liars 1, rate 6, calamity junk, small-quorum, replays, mentions |  | held |  |
| 7125 | 5ba22e0 | stock 0, liars 3, rate 6, edits, mentions |  | held |  |
| 7126 | ed11e61 | stock 0, liars 3, roaming, replaced 2, rate 6, edits, mentions |  | held |  |
| 7127 | ed11e61 | stock 0, liars 3, lie_to_the_end, rate 6, edits, hostile-staff |  | held |  |
| 7128 | ed11e61 | stock 0, liars 1, lie_to_the_end, replaced 2, rate 6, calamity junk, former-staff, replays, mentions, timeouts |  | held |  |
| 7129 | ed11e61 | stock 0, liars 3, roaming, rate 6, edits, replays, timeouts |  | held |  |
| 7130 | ed11e61 | stock 0, liars 3, rate 6, edits, restrictions, former-staff |  | held |  |
| 7131 | ed11e61 | stock 0, replaced 8, rate 6, owner_outside, edits, restrictions, hostile-staff, replays, mentions, timeouts |  | held |  |
| 7132 | ed11e61 | stock 8, liars 3, replaced 2, rate 3 |  | held |  |
| 7133 | ed11e61 | stock 0, liars 3, rate 6, owner_outside, former-staff, replays, mentions, timeouts | 10 s | held |  |

## From seed 8000, during the fourth set of fixes

The first row is from before those fixes, and each later one has more of them. Seed 8051 was skipped by mistake.

| Commit | Played | Too busy to judge, or not played to the end | Held | Broke |
| --- | --- | --- | --- | --- |
| 120caf3 | 51 | 9 | 39 | 3 |
| 4a5f0a4 | 18 | 2 | 15 | 1 |
| ec6e45e | 5 | 0 | 5 | 0 |
| e7375c8 | 10 | 1 | 9 | 0 |

- Bugs in bold were first found by that seed. The binaries were release builds. Four seeds ran at once, on five cores of a machine that was busy with other work. Homes and relays were in memory.
- Seed 7062 was played again on 120caf3, and was too busy for 10 s. It kept `exactly_once`. It broke `recovery` as the check then was, but three of the relays that its page asked were lying, one of them a former relay.
  The check [now counts those](../changed-tests.md#changes-that-came-with-the-fourth-set-of-fixes), from seed 8052 on, and the records of 7062 and 7101 then hold.
- On e7375c8, which has the fix for page-at-a-new-list, seeds 6073, 7122, 8033 and 8043 were played again and held. 7122 and 8043 were too busy for 20 and 10 s.
- Seed 7102 was played eleven more times to trace move-after-a-wipe, and never held. It broke `prompt_send` in two of five runs on 120caf3 and ec6e45e, and in all six on e7375c8 and 435b7ab.
  Most runs also broke `prompt_read`, four broke `recovery`, and one `move_completes`. Nine were too busy for up to 14 s. [The journal](../bugs/move-after-a-wipe.md) has what they showed.

| Seed | Commit | Plan | Too busy for | Result | Cause |
| --- | --- | --- | --- | --- | --- |
| 8000 | 120caf3 | stock 0, liars 1, roaming, lie_to_the_end, rate 6, owner_outside, restrictions, former-staff, mentions, timeouts |  | **broke** `restrictions_hold` | **unconfirmed-lockdown-shows-posts** |
| 8001 | 120caf3 | stock 0, liars 3, replaced 8, rate 3, former-staff, replays, mentions |  | held |  |
| 8002 | 120caf3 | stock 8, liars 3, roaming, lie_to_the_end, rate 6, edits, mentions | 10 s | held |  |
| 8003 | 120caf3 | stock 1, lie_to_the_end, rate 6, restrictions, flooding-staff, timeouts |  | held |  |
| 8004 | 120caf3 | stock 0, roaming, lie_to_the_end, rate 15, owner_outside, restrictions, replays, timeouts |  | held |  |
| 8005 | 120caf3 | stock 0, liars 1, replaced 8, rate 6, former-staff, replays, flooding-staff, mentions, timeouts |  | held |  |
| 8006 | 120caf3 | stock 8, liars 2, rate 15, former-staff, hostile-staff, replays, flooding-staff | 30 s | held |  |
| 8007 | 120caf3 | stock 1, liars 3, roaming, lie_to_the_end, rate 3, hostile-staff, replays, mentions |  | held |  |
| 8008 | 120caf3 | stock 1, liars 3, roaming, lie_to_the_end, rate 6, former-staff, replays |  | held |  |
| 8009 | 120caf3 | stock 3, liars 3, rate 6, calamity junk, edits, mentions, timeouts | 20 s | held |  |
| 8010 | 120caf3 | stock 0, lie_to_the_end, rate 6, calamity junk, restrictions, former-staff |  | held |  |
| 8011 | 120caf3 | stock 0, liars 2, roaming, lie_to_the_end, rate 6, owner_outside, replays, mentions, timeouts |  | held |  |
| 8012 | 120caf3 | stock 0, lie_to_the_end, rate 6, calamity all-wiped, former-staff, small-quorum, flooding-staff, mentions |  | held |  |
| 8013 | 120caf3 | stock 8, liars 3, replaced 8, rate 3, replays, mentions, timeouts | 40 s | held |  |
| 8014 | 120caf3 | stock 1, liars 2, rate 6, replays, mentions |  | held |  |
| 8015 | 120caf3 | stock 0, liars 3, rate 15, calamity junk, edits, hostile-staff, timeouts |  | held |  |
| 8016 | 120caf3 | stock 3, rate 6, edits, former-staff, small-quorum, mentions, timeouts |  | held |  |
| 8017 | 120caf3 | stock 1, liars 1, rate 6, replays |  | held |  |
| 8018 | 120caf3 | stock 3, liars 3, roaming, rate 15, owner_outside, edits, restrictions, flooding-staff, mentions, timeouts |  | held |  |
| 8019 | 120caf3 | stock 1, liars 3, replaced 8, rate 3, owner_outside, edits, former-staff, replays |  | held |  |
| 8020 | 120caf3 | stock 0, liars 3, rate 3, small-quorum, flooding-staff, mentions, timeouts |  | held |  |
| 8021 | 120caf3 | stock 8, rate 3, owner_outside, edits, restrictions, hostile-staff, mentions, timeouts |  | held |  |
| 8022 | 120caf3 | stock 0, rate 3, calamity all-wiped, edits, former-staff, hostile-staff, flooding-staff |  | held |  |
| 8023 | 120caf3 | stock 1, liars 3, replaced 2, rate 3, edits, restrictions, flooding-staff, mentions, timeouts |  | held |  |
| 8024 | 120caf3 | stock 3, replaced 2, rate 15, owner_outside, edits, restrictions, timeouts |  | held |  |
| 8025 | 120caf3 | stock 0, liars 3, lie_to_the_end, rate 6, calamity all-wiped, owner_outside, edits, flooding-staff, timeouts |  | held |  |
| 8026 | 120caf3 | stock 0, liars 2, replaced 2, rate 6, calamity junk, restrictions, former-staff, hostile-staff, replays, mentions, timeouts |  | held |  |
| 8027 | 120caf3 | stock 0, liars 3, lie_to_the_end, replaced 8, rate 3, calamity junk, former-staff, small-quorum, timeouts | 10 s | held |  |
| 8028 | 120caf3 | stock 3, liars 3, replaced 2, rate 15, restrictions, hostile-staff, mentions | 10 s | held |  |
| 8029 | 120caf3 | stock 3, liars 3, roaming, rate 15, edits, hostile-staff, timeouts |  | held |  |
| 8030 | 120caf3 | stock 0, replaced 2, rate 3, owner_outside, edits, timeouts |  | held |  |
| 8031 | 120caf3 | stock 1, lie_to_the_end, rate 6, owner_outside, restrictions, small-quorum |  | held |  |
| 8032 | 120caf3 | stock 1, liars 2, lie_to_the_end, rate 6, edits, replays, mentions |  | held |  |
| 8033 | 120caf3 | stock 0, liars 2, lie_to_the_end, replaced 8, rate 6, owner_outside, hostile-staff |  | **broke** `prompt_read` | page-at-a-new-list |
| 8034 | 120caf3 | stock 0, liars 3, roaming, rate 3, hostile-staff, mentions |  | held |  |
| 8035 | 120caf3 | stock 0, liars 3, rate 6, owner_outside, restrictions, mentions, timeouts |  | held |  |
| 8036 | 120caf3 | stock 1, liars 3, roaming, replaced 2, rate 3, edits, restrictions, flooding-staff, mentions, timeouts |  | held |  |
| 8037 | 120caf3 | stock 1, rate 3 |  | held |  |
| 8038 | 120caf3 | stock 0, liars 3, lie_to_the_end, rate 15, owner_outside, mentions |  | held |  |
| 8039 | 120caf3 | stock 3, liars 3, roaming, lie_to_the_end, rate 15, calamity junk, owner_outside, hostile-staff | 40 s | held |  |
| 8040 | 120caf3 | stock 1, liars 2, roaming, rate 3, calamity junk, owner_outside, edits, replays, mentions |  | held |  |
| 8041 | 120caf3 | stock 0, liars 1, roaming, rate 6, edits, restrictions, former-staff, mentions, timeouts |  | held |  |
| 8042 | 120caf3 | stock 3, rate 3, owner_outside, restrictions, small-quorum, timeouts |  | held |  |
| 8043 | 120caf3 | stock 0, liars 1, replaced 8, rate 6, calamity all-wiped, owner_outside, edits, mentions |  | **broke** `prompt_read` | page-at-a-new-list |
| 8044 | 120caf3 | stock 8, liars 3, roaming, rate 3, calamity junk, owner_outside, edits, hostile-staff, mentions, timeouts |  | held |  |
| 8045 | 120caf3 | stock 0, roaming, lie_to_the_end, rate 15, calamity junk, edits, restrictions, replays, flooding-staff, timeouts |  | held |  |
| 8046 | 120caf3 | stock 0, liars 3, roaming, rate 6, edits, hostile-staff, replays, mentions | 10 s | held |  |
| 8047 | 120caf3 | stock 0, liars 2, rate 15, calamity junk, restrictions, former-staff, hostile-staff, small-quorum, flooding-staff, mentions | 10 s | held |  |
| 8048 | 120caf3 | stock 0, liars 3, replaced 2, rate 15, edits, restrictions, former-staff, hostile-staff, mentions, timeouts |  | held |  |
| 8049 | 120caf3 | stock 0, liars 3, replaced 2, rate 3, calamity all-wiped, edits, former-staff |  | held |  |
| 8050 | 120caf3 | stock 1, liars 2, rate 6, owner_outside, edits, restrictions, former-staff, hostile-staff, replays, mentions, timeouts |  | held |  |
| 8052 | 4a5f0a4 | stock 1, liars 3, rate 3, edits, small-quorum |  | held |  |
| 8053 | 4a5f0a4 | stock 0, liars 1, lie_to_the_end, replaced 2, rate 6, owner_outside, restrictions, former-staff, hostile-staff, small-quorum |  | held |  |
| 8054 | 4a5f0a4 | stock 8, liars 1, replaced 2, rate 3, hostile-staff, small-quorum | 20 s | held |  |
| 8055 | 4a5f0a4 | stock 0, liars 3, rate 15, owner_outside, small-quorum, mentions |  | held |  |
| 8056 | 4a5f0a4 | stock 0, rate 15, owner_outside, edits, former-staff, hostile-staff |  | held |  |
| 8057 | 4a5f0a4 | stock 0, liars 3, replaced 2, rate 3, calamity all-wiped, hostile-staff, small-quorum, mentions, timeouts |  | held |  |
| 8058 | 4a5f0a4 | stock 0, liars 3, rate 6, calamity junk |  | held |  |
| 8059 | 4a5f0a4 | stock 3, liars 3, lie_to_the_end, rate 3, owner_outside, hostile-staff | 20 s | held |  |
| 8060 | 4a5f0a4 | stock 0, liars 2, rate 3, edits, former-staff, flooding-staff |  | held |  |
| 8061 | 4a5f0a4 | stock 0, liars 3, rate 6, replays, mentions, timeouts |  | held |  |
| 8062 | 4a5f0a4 | stock 0, liars 3, rate 15, owner_outside, edits, restrictions, former-staff, flooding-staff, mentions, timeouts |  | held |  |
| 8063 | 4a5f0a4 | stock 1, liars 2, rate 15, calamity all-wiped, edits, former-staff |  | **broke** `prompt_read`, `prompt_send` | **outage-during-a-refill** |
| 8064 | 4a5f0a4 | stock 0, liars 3, roaming, rate 15, calamity all-wiped |  | held |  |
| 8065 | 4a5f0a4 | stock 0, liars 3, roaming, replaced 2, rate 6, restrictions, hostile-staff, timeouts |  | held |  |
| 8066 | 4a5f0a4 | stock 0, liars 3, lie_to_the_end, replaced 2, rate 6, owner_outside, restrictions, former-staff, hostile-staff, timeouts |  | held |  |
| 8067 | 4a5f0a4 | stock 0, liars 3, rate 15, owner_outside, edits, replays, mentions |  | held |  |
| 8068 | 4a5f0a4 | stock 0, liars 3, roaming, lie_to_the_end, rate 3, flooding-staff |  | held |  |
| 8069 | 4a5f0a4 | stock 3, liars 3, rate 6, calamity junk, owner_outside, edits, former-staff, mentions |  | held |  |
| 8070 | ec6e45e | stock 0, liars 3, rate 6, owner_outside, edits, restrictions, mentions, timeouts |  | held |  |
| 8071 | ec6e45e | stock 0, liars 1, replaced 8, rate 6, edits, hostile-staff, mentions |  | held |  |
| 8072 | ec6e45e | stock 8, liars 3, rate 15, calamity junk, edits, restrictions, former-staff, hostile-staff, replays |  | held |  |
| 8073 | ec6e45e | stock 3, liars 3, lie_to_the_end, replaced 8, rate 6, calamity junk, edits, former-staff |  | held |  |
| 8074 | ec6e45e | stock 0, liars 1, lie_to_the_end, rate 6, calamity junk, flooding-staff |  | held |  |
| 8075 | e7375c8 | stock 8, liars 3, replaced 8, rate 15, hostile-staff, timeouts |  | held |  |
| 8076 | e7375c8 | stock 0, liars 2, roaming, lie_to_the_end, rate 6, calamity junk, edits, former-staff, hostile-staff | 20 s | held |  |
| 8077 | e7375c8 | stock 0, liars 3, roaming, lie_to_the_end, rate 15, restrictions, replays, mentions, timeouts |  | held |  |
| 8078 | e7375c8 | stock 8, liars 2, replaced 8, rate 6, calamity all-wiped, owner_outside, edits, restrictions, former-staff, small-quorum, replays |  | held |  |
| 8079 | e7375c8 | stock 0, liars 1, rate 3, owner_outside, hostile-staff, replays, mentions |  | held |  |
| 8080 | e7375c8 | stock 0, liars 3, rate 3, owner_outside, edits, replays, mentions |  | held |  |
| 8081 | e7375c8 | stock 0, liars 1, roaming, rate 3, calamity junk, former-staff, mentions, timeouts |  | held |  |
| 8082 | e7375c8 | stock 0, liars 1, replaced 8, rate 15, edits, former-staff, replays, flooding-staff, mentions, timeouts |  | held |  |
| 8083 | e7375c8 | stock 1, liars 2, roaming, lie_to_the_end, rate 15, owner_outside, edits, restrictions, mentions |  | held |  |
| 8084 | e7375c8 | stock 3, liars 3, rate 6, calamity junk, owner_outside |  | held |  |

## From seed 8200, on the final code

**Of 101 new seeds that could be judged, 99 kept every promise and 2 broke one.** Each was played once. The 7 that were too busy do not count, so further ones were played in their place.

| Commit | Played | Too busy to judge, or not played to the end | Held | Broke |
| --- | --- | --- | --- | --- |
| 435b7ab | 108 | 7 | 99 | 2 |

- In no run was a saved message or staff action gone at the end, or a message read by an account that its key had locked out. No two clients disagreed on the same events.
- Seed 8252 [sealed messages under a stale key](../bugs/move-in-a-partition.md), in a partition under a small send quorum. Seed 8263 [showed one message 13 s late](../bugs/post-during-a-slow-start.md).
  Seed 8273 does not count, but its 2 s of being too busy came long before [a read called itself incomplete](../bugs/made-up-rotation-beside-liars.md), so that is a bug too.
- Those three were played again only to learn whether the last fixes had caused them, and all three also break on 120caf3. There 8252 broke `no_stale_key` and `current_answer` in its one run.
  Seed 8263 broke in two of four runs there, by up to 23 s, and in one of three more on 435b7ab. Seed 8273 broke `prompt_read` or `recovery` in two of four there and two of three more on 435b7ab, all four of which were too busy for 10 to 20 s.
- Too busy were 5 of the 30 seeds that change relays, and 1 of the 20 with only stock relays. Such a seed is still judged on all but the deadlines in its busy seconds, and its result is in the table.
- The binary was a release build. Eight to fourteen seeds ran at once, on 16 cores of a machine that was busy with other work. Homes and relays were in memory.

| Seed | Commit | Plan | Too busy for | Result | Cause |
| --- | --- | --- | --- | --- | --- |
| 8200 | 435b7ab | stock 0, rate 6, owner_outside, former-staff, mentions, timeouts |  | held |  |
| 8201 | 435b7ab | stock 0, liars 2, roaming, lie_to_the_end, rate 6, owner_outside, edits, restrictions, timeouts |  | held |  |
| 8202 | 435b7ab | stock 0, liars 3, rate 15, calamity junk, restrictions, hostile-staff, timeouts |  | held |  |
| 8203 | 435b7ab | stock 3, liars 3, lie_to_the_end, rate 3, calamity junk, restrictions, flooding-staff, mentions, timeouts |  | held |  |
| 8204 | 435b7ab | stock 1, liars 3, rate 15, calamity junk, owner_outside, hostile-staff, mentions, timeouts |  | held |  |
| 8205 | 435b7ab | stock 8, liars 3, rate 3, calamity junk, edits |  | held |  |
| 8206 | 435b7ab | stock 8, liars 3, lie_to_the_end, rate 3, calamity junk, edits, former-staff, flooding-staff, mentions |  | held |  |
| 8207 | 435b7ab | stock 8, liars 1, roaming, rate 6, calamity junk, edits, restrictions, former-staff, mentions, timeouts |  | held |  |
| 8208 | 435b7ab | stock 3, liars 3, replaced 2, rate 6, calamity junk, edits, former-staff, mentions, timeouts |  | held |  |
| 8209 | 435b7ab | stock 1, rate 6, calamity junk, replays, mentions, timeouts |  | held |  |
| 8210 | 435b7ab | stock 3, liars 3, replaced 8, rate 15, owner_outside, mentions |  | held |  |
| 8211 | 435b7ab | stock 1, rate 15, calamity all-wiped, edits, small-quorum, replays, mentions |  | held |  |
| 8212 | 435b7ab | stock 0, liars 3, rate 6, former-staff |  | held |  |
| 8213 | 435b7ab | stock 0, liars 3, lie_to_the_end, rate 6, calamity junk, replays, mentions |  | held |  |
| 8214 | 435b7ab | stock 0, liars 3, lie_to_the_end, rate 6, calamity junk, owner_outside, mentions, timeouts |  | held |  |
| 8215 | 435b7ab | stock 0, liars 2, lie_to_the_end, rate 6, calamity junk, restrictions, replays, mentions, timeouts | 2 s | held |  |
| 8216 | 435b7ab | stock 0, liars 3, roaming, rate 15, owner_outside, edits, hostile-staff, flooding-staff, mentions |  | held |  |
| 8217 | 435b7ab | stock 1, liars 3, rate 6, owner_outside, edits, mentions, timeouts |  | held |  |
| 8218 | 435b7ab | stock 0, liars 2, rate 6, owner_outside, edits, restrictions, former-staff, replays, timeouts |  | held |  |
| 8219 | 435b7ab | stock 0, liars 1, replaced 8, rate 15, calamity junk, restrictions, replays, mentions | 40 s | held |  |
| 8220 | 435b7ab | stock 0, liars 3, roaming, lie_to_the_end, replaced 8, rate 3, calamity junk, owner_outside, edits, replays | 10 s | held |  |
| 8221 | 435b7ab | stock 0, replaced 2, rate 6, edits, flooding-staff, mentions | 10 s | held |  |
| 8222 | 435b7ab | stock 0, lie_to_the_end, replaced 2, rate 6, calamity all-wiped, mentions |  | held |  |
| 8223 | 435b7ab | stock 1, liars 3, rate 3, calamity all-wiped, owner_outside, edits, hostile-staff |  | held |  |
| 8224 | 435b7ab | stock 8, liars 1, rate 3, owner_outside, edits, mentions, timeouts |  | held |  |
| 8225 | 435b7ab | stock 3, liars 2, replaced 2, rate 15, calamity junk, owner_outside, edits |  | held |  |
| 8226 | 435b7ab | stock 0, rate 15, calamity junk, edits, replays, timeouts |  | held |  |
| 8227 | 435b7ab | stock 0, liars 2, rate 6, mentions, timeouts |  | held |  |
| 8228 | 435b7ab | stock 1, liars 2, roaming, lie_to_the_end, rate 15, edits, mentions |  | held |  |
| 8229 | 435b7ab | stock 1, liars 3, roaming, lie_to_the_end, replaced 2, rate 3, owner_outside, restrictions, small-quorum, replays |  | held |  |
| 8230 | 435b7ab | stock 0, liars 1, roaming, replaced 8, rate 6, edits, mentions, timeouts |  | held |  |
| 8231 | 435b7ab | stock 0, liars 3, roaming, rate 15, owner_outside, edits, restrictions, former-staff, small-quorum, mentions |  | held |  |
| 8232 | 435b7ab | stock 0, lie_to_the_end, replaced 8, rate 15, owner_outside, edits, replays |  | held |  |
| 8233 | 435b7ab | stock 0, liars 3, rate 6, calamity all-wiped, edits, hostile-staff, replays |  | held |  |
| 8234 | 435b7ab | stock 3, liars 1, replaced 8, rate 15, former-staff, replays, mentions |  | held |  |
| 8235 | 435b7ab | stock 3, liars 3, roaming, rate 3, calamity junk, restrictions, former-staff, flooding-staff, mentions |  | held |  |
| 8236 | 435b7ab | stock 0, liars 3, rate 3, former-staff, hostile-staff, replays, flooding-staff |  | held |  |
| 8237 | 435b7ab | stock 3, liars 3, rate 3, calamity all-wiped, edits, flooding-staff |  | held |  |
| 8238 | 435b7ab | stock 3, liars 3, replaced 8, rate 6, calamity junk, edits, restrictions, mentions, timeouts |  | held |  |
| 8239 | 435b7ab | stock 8, liars 3, lie_to_the_end, rate 15, edits, restrictions |  | held |  |
| 8240 | 435b7ab | stock 0, liars 2, replaced 2, rate 3, edits, restrictions, hostile-staff, flooding-staff, mentions |  | held |  |
| 8241 | 435b7ab | stock 8, liars 1, rate 6, calamity all-wiped, owner_outside, edits, hostile-staff, replays |  | held |  |
| 8242 | 435b7ab | stock 0, liars 3, roaming, replaced 2, rate 3, restrictions, hostile-staff, timeouts |  | held |  |
| 8243 | 435b7ab | stock 1, liars 3, roaming, lie_to_the_end, rate 15, calamity all-wiped, edits, restrictions, small-quorum |  | held |  |
| 8244 | 435b7ab | stock 0, liars 3, rate 6, restrictions, small-quorum, flooding-staff, timeouts |  | held |  |
| 8245 | 435b7ab | stock 3, rate 6, edits, replays, mentions, timeouts |  | held |  |
| 8246 | 435b7ab | stock 0, liars 3, rate 15, owner_outside, edits, former-staff, mentions |  | held |  |
| 8247 | 435b7ab | stock 1, liars 2, rate 6, owner_outside, edits, hostile-staff, timeouts |  | held |  |
| 8248 | 435b7ab | stock 3, replaced 8, rate 3, calamity all-wiped, edits, timeouts |  | held |  |
| 8249 | 435b7ab | stock 8, liars 1, rate 6, calamity junk, owner_outside, edits, flooding-staff |  | held |  |
| 8250 | 435b7ab | stock 0, liars 2, roaming, rate 6, calamity junk, edits, mentions |  | held |  |
| 8251 | 435b7ab | stock 1, lie_to_the_end, rate 6, calamity junk, edits, restrictions, former-staff, hostile-staff, small-quorum, replays, flooding-staff, mentions, timeouts |  | held |  |
| 8252 | 435b7ab | stock 3, liars 2, lie_to_the_end, replaced 8, rate 15, calamity junk, small-quorum |  | **broke** `no_stale_key` | **move-in-a-partition** |
| 8253 | 435b7ab | stock 1, liars 3, replaced 2, rate 15, edits, restrictions, hostile-staff, small-quorum, mentions, timeouts |  | held |  |
| 8254 | 435b7ab | stock 8, liars 3, roaming, lie_to_the_end, replaced 8, rate 3, calamity junk, edits, former-staff, hostile-staff, mentions |  | held |  |
| 8255 | 435b7ab | stock 0, liars 3, lie_to_the_end, rate 3, calamity junk, owner_outside, restrictions, former-staff, timeouts |  | held |  |
| 8256 | 435b7ab | stock 8, liars 2, roaming, lie_to_the_end, replaced 2, rate 3, calamity junk, edits, timeouts |  | held |  |
| 8257 | 435b7ab | stock 8, liars 3, rate 6, calamity junk, owner_outside, edits, restrictions, mentions, timeouts | 10 s | held |  |
| 8258 | 435b7ab | stock 0, rate 6, calamity all-wiped, owner_outside, mentions |  | held |  |
| 8259 | 435b7ab | stock 1, liars 3, rate 6, owner_outside, edits, former-staff, replays, mentions, timeouts |  | held |  |
| 8260 | 435b7ab | stock 8, liars 1, rate 6, calamity junk, owner_outside, edits, restrictions, flooding-staff, mentions |  | held |  |
| 8261 | 435b7ab | stock 0, liars 2, rate 6, edits, small-quorum, replays, flooding-staff, mentions, timeouts |  | held |  |
| 8262 | 435b7ab | stock 8, liars 3, roaming, lie_to_the_end, replaced 2, rate 6, owner_outside, restrictions, mentions |  | held |  |
| 8263 | 435b7ab | stock 0, liars 3, rate 15, restrictions, former-staff |  | **broke** `prompt_delivery` | **post-during-a-slow-start** |
| 8264 | 435b7ab | stock 1, roaming, lie_to_the_end, rate 3, owner_outside, former-staff, small-quorum |  | held |  |
| 8265 | 435b7ab | stock 0, liars 1, rate 3, owner_outside, edits, former-staff, replays, mentions |  | held |  |
| 8266 | 435b7ab | stock 0, liars 3, roaming, lie_to_the_end, rate 6, calamity all-wiped, hostile-staff, flooding-staff |  | held |  |
| 8267 | 435b7ab | stock 0, rate 3, calamity all-wiped, owner_outside, edits, restrictions |  | held |  |
| 8268 | 435b7ab | stock 3, liars 1, rate 6, edits, former-staff, flooding-staff |  | held |  |
| 8269 | 435b7ab | stock 0, liars 3, rate 3, calamity junk, owner_outside, edits, restrictions, hostile-staff, replays, mentions, timeouts |  | held |  |
| 8270 | 435b7ab | stock 0, liars 2, replaced 8, rate 15, owner_outside, edits, restrictions, flooding-staff |  | held |  |
| 8271 | 435b7ab | stock 1, liars 3, rate 15, calamity all-wiped, owner_outside, edits, small-quorum, replays |  | held |  |
| 8272 | 435b7ab | stock 3, liars 2, roaming, replaced 8, rate 6, hostile-staff, timeouts | 20 s | held |  |
| 8273 | 435b7ab | stock 0, liars 3, lie_to_the_end, replaced 2, rate 6, owner_outside, edits, former-staff, replays, flooding-staff, timeouts | 2 s | **broke** `prompt_read` | **made-up-rotation-beside-liars** |
| 8274 | 435b7ab | stock 8, liars 1, rate 6, former-staff, replays |  | held |  |
| 8275 | 435b7ab | stock 0, liars 1, roaming, rate 3, timeouts |  | held |  |
| 8276 | 435b7ab | stock 8, liars 3, lie_to_the_end, rate 15, mentions |  | held |  |
| 8277 | 435b7ab | stock 8, liars 3, rate 6, edits, flooding-staff |  | held |  |
| 8278 | 435b7ab | stock 0, liars 3, lie_to_the_end, rate 6, timeouts |  | held |  |
| 8279 | 435b7ab | stock 0, liars 1, replaced 2, rate 6, owner_outside, restrictions, former-staff, hostile-staff, timeouts |  | held |  |
| 8280 | 435b7ab | stock 1, lie_to_the_end, rate 3, edits, mentions |  | held |  |
| 8281 | 435b7ab | stock 1, liars 2, rate 3, calamity junk, edits, replays, timeouts |  | held |  |
| 8282 | 435b7ab | stock 0, liars 1, roaming, rate 3, calamity all-wiped, owner_outside, edits, former-staff, timeouts |  | held |  |
| 8283 | 435b7ab | stock 8, liars 3, rate 6, small-quorum, mentions |  | held |  |
| 8284 | 435b7ab | stock 8, roaming, replaced 2, rate 15, calamity junk, owner_outside, edits, former-staff, replays, mentions |  | held |  |
| 8285 | 435b7ab | stock 0, lie_to_the_end, rate 6, owner_outside, edits, small-quorum, mentions |  | held |  |
| 8286 | 435b7ab | stock 0, liars 3, rate 15, calamity junk, former-staff, replays, mentions, timeouts |  | held |  |
| 8287 | 435b7ab | stock 0, replaced 2, rate 15, owner_outside, mentions, timeouts |  | held |  |
| 8288 | 435b7ab | stock 0, liars 3, roaming, lie_to_the_end, rate 6, edits, hostile-staff, timeouts |  | held |  |
| 8289 | 435b7ab | stock 0, rate 3, calamity junk, restrictions, flooding-staff, timeouts |  | held |  |
| 8290 | 435b7ab | stock 0, rate 15, owner_outside, restrictions, replays, flooding-staff |  | held |  |
| 8291 | 435b7ab | stock 0, liars 3, rate 15, edits, timeouts |  | held |  |
| 8292 | 435b7ab | stock 0, liars 3, rate 3, former-staff, hostile-staff |  | held |  |
| 8293 | 435b7ab | stock 8, liars 1, rate 6, calamity junk, owner_outside, edits, restrictions, hostile-staff, flooding-staff, timeouts |  | held |  |
| 8294 | 435b7ab | stock 3, liars 3, roaming, lie_to_the_end, rate 15, calamity all-wiped, edits, restrictions, replays, mentions, timeouts |  | held |  |
| 8295 | 435b7ab | stock 8, liars 1, replaced 2, rate 3, calamity junk |  | held |  |
| 8296 | 435b7ab | stock 0, liars 2, lie_to_the_end, rate 6, calamity junk, owner_outside, restrictions, former-staff, small-quorum |  | held |  |
| 8297 | 435b7ab | stock 0, liars 3, rate 6, restrictions, replays, mentions |  | held |  |
| 8298 | 435b7ab | stock 0, rate 3, edits, former-staff, flooding-staff, mentions |  | held |  |
| 8299 | 435b7ab | stock 1, liars 2, rate 6, calamity junk, owner_outside, edits |  | held |  |
| 8300 | 435b7ab | stock 0, liars 3, replaced 2, rate 3, restrictions, small-quorum |  | held |  |
| 8301 | 435b7ab | stock 0, liars 3, rate 3, edits |  | held |  |
| 8302 | 435b7ab | stock 0, liars 3, rate 3, calamity junk, edits, restrictions, hostile-staff, mentions |  | held |  |
| 8303 | 435b7ab | stock 3, liars 3, replaced 8, rate 3, calamity junk, owner_outside, edits, small-quorum, mentions, timeouts |  | held |  |
| 8304 | 435b7ab | stock 8, roaming, lie_to_the_end, rate 15, owner_outside, replays |  | held |  |
| 8305 | 435b7ab | stock 3, liars 1, rate 3, calamity junk, owner_outside, edits, timeouts |  | held |  |
| 8306 | 435b7ab | stock 0, rate 6, edits, restrictions, hostile-staff, replays |  | held |  |
| 8307 | 435b7ab | stock 0, liars 3, roaming, replaced 8, rate 15, edits, small-quorum, timeouts |  | held |  |

## From seed 9100, beside other work

These were played two at a time on a machine with a load of 60 to 400, so most cannot judge deadlines. No saved message was lost, no key leaked, and no read wrongly called itself whole.
One more play of 9109 did not end, because the check could not yet open a dealt rotation, and the plays that followed it were stopped until it could.

| Seed | Commit | Plan | Too busy for | Result | Cause |
| --- | --- | --- | --- | --- | --- |
| 9100 | 2b308820 | stock 1, rate 3, owner_outside, edits, mentions |  | held |  |
| 9101 | 2b308820 | stock 0, liars 1, roaming, rate 3, owner_outside, restrictions, replays, flooding-staff, two-devices, default-invite, two-put-out |  | held |  |
| 9102 | 2b308820 | stock 0, liars 3, replaced 2, rate 15, calamity all-wiped, restrictions, replays, flooding-staff, aged, returning, two-devices, default-invite, two-put-out | 157 s | broke move_completes | The copy was still going. The owner was also made to give up 30 s early, which [has been corrected](../changed-tests.md) |
| 9103 | 2b308820 | stock 3, liars 1, roaming, rate 15, edits, former-staff, mentions, timeouts, two-devices, two-put-out | 20 s | held |  |
| 9104 | 2b308820 | stock 0, liars 3, rate 6, owner_outside, former-staff, replays, timeouts, old-edits, default-invite, two-put-out |  | held |  |
| 9105 | 2b308820 | stock 0, lie_to_the_end, rate 6, edits, mentions, returning, default-invite |  | held |  |
| 9106 | cff2a6b2 | stock 0, lie_to_the_end, rate 6, owner_outside, former-staff, two-devices, two-put-out |  | held |  |
| 9107 | cff2a6b2 | stock 0, liars 2, lie_to_the_end, rate 15, restrictions, aged, returning | 42 s | held |  |
| 9108 | cff2a6b2 | stock 1, liars 3, roaming, rate 3, calamity all-wiped, restrictions, former-staff, timeouts, old-edits | 20 s | held |  |
| 9109 | cff2a6b2 | stock 8, liars 1, roaming, lie_to_the_end, rate 3, edits, mentions, aged, returning, two-devices, two-put-out | 123 s | broke refill_of_wiped_relay, refill_of_old_relay | The refills ended up to 30 s after they were judged. [Every page took the same traces with it](../private-traces.md) |
| 9110 | cff2a6b2 | stock 8, liars 3, roaming, rate 6, restrictions, former-staff, replays, old-edits, default-invite, two-put-out | 50 s | held |  |
| 9111 | cff2a6b2 | stock 0, liars 3, roaming, lie_to_the_end, rate 6, former-staff, timeouts, default-invite |  | held |  |
| 9112 | cff2a6b2 | stock 1, liars 3, lie_to_the_end, rate 3, owner_outside, former-staff, timeouts, two-devices, default-invite |  | held |  |
| 9113 | cff2a6b2 | stock 0, rate 6, calamity junk, old-edits, two-devices |  | held |  |
| 9102 | 10adf759 | stock 0, liars 3, replaced 2, rate 15, calamity all-wiped, restrictions, replays, flooding-staff, aged, returning, two-devices, default-invite, two-put-out | 209 s | broke recovery, move_completes, exit_codes, prompt_catch_up | Played again. Two of those were the check's own fault: it took `private-ID` for a channel. The move and the return were late on a starved machine, and were not traced |
| 9115 | 10adf759 | stock 3, liars 2, roaming, lie_to_the_end, rate 6 | 52 s | broke recovery, exit_codes |  |
| 9109 | 10adf759 | stock 8, liars 1, roaming, lie_to_the_end, rate 3, edits, mentions, aged, returning, two-devices, two-put-out | 2 s | held | Played again after that fix, on a quieter machine, so it does not show that the fix was the cure |
| 9114 | 10adf759 | stock 0, liars 3, replaced 2, rate 15, owner_outside, mentions, timeouts, aged, returning, default-invite, two-put-out | 95 s | broke prompt_mention | [A page had brought the mention first](../bugs/page-overtakes-a-mention.md) |
| 9115 | 10adf759 | stock 3, liars 2, roaming, lie_to_the_end, rate 6 |  | held |  |
| 9116 | 10adf759 | stock 0, rate 3, calamity all-wiped, owner_outside, edits, restrictions, replays, aged, returning, old-edits, two-devices, two-put-out | 15 s | held |  |
| 9117 | 10adf759 | stock 3, roaming, replaced 2, rate 3, calamity junk, owner_outside, edits, timeouts, two-devices, two-put-out | 10 s | held |  |
| 9118 | 10adf759 | stock 0, rate 6, owner_outside, former-staff, hostile-staff, mentions, timeouts, aged, returning, two-devices | 22 s | broke prompt_catch_up | Three messages under one of 15 quick rotations came after 15.2 s, where 15 are allowed. Not traced |

## Changes of owner, from seed 11000

Seeds 11000 to 11003 were played on a draft, and 11004 to 11009 at 4961969e, all with a test build on twelve quiet cores.

| Seeds | Play | Result |
| --- | --- | --- |
| 11003, 11008 | A hand-over | Held |
| 11001, 11004, 11006 | A lost key | Held |
| 11002 | A stolen key | Held |
| 11000, 11005 | A stolen key | Broke `recovery`: [a private channel's void key is not passed on](../bugs/void-channel-key-is-not-passed-on.md) |
| 11007, 11009 | A stolen key | Broke `secrecy` as it stood. Moderators whom the thief had banned and then appointed again read what followed their appointment. The check took no grant for a readmission. It does now, and the same records hold |

The four checks of a change of owner held in all ten. `succession_spreads` had cases in only two. It needs five sound relays for 15 s.

### Played again, with void keys linked and dropped fetches restarted

The fixes were played with a test build, first on overloaded cores and then on twelve quiet ones.

| Seed | At 0b33b0e7 | With the fixes, at a load of 300 | With the fixes, on quiet cores |
| --- | --- | --- | --- |
| 11000 | broke `recovery` | too busy for 139 s, broke `no_hang` | **broke `recovery`**: [a newcomer lacks the secret](../bugs/void-channel-key-is-not-passed-on.md) |
| 11005 | broke `recovery` | too busy for 192 s, **broke `recovery`**: [the community's key](../bugs/void-channel-key-is-not-passed-on.md) | held |
| 11203 | broke `role_mentions` | too busy for 215 s, broke `no_hang` and `move_completes` | held |
| 11102, `--replace 8 --also direct` | | too busy for 60 s, held | |

## From seed 10100, with files and threads

44 new seeds were played two at a time, on six cores of a machine with a load of 120 to 370, and 41 held. From the second play of 9102 on, they had priority over other work.
Plays of 10101 and 10103 were stopped halfway for that, with no verdict. From 10113 on the check also had `file_refilled`, `file_privacy` and more on threads. `file_refilled` had 28 cases, since nearly every seed has a liar or a move, and 21 more in a calm run.

| Seed | Commit | Plan | Too busy for | Result | Cause |
| --- | --- | --- | --- | --- | --- |
| 9102 | 6f06e1b5 |  |  | not played to the end | The proxy was up to 5 s behind, and the run passed its time limit in the last reads |
| 9114 | 6f06e1b5 | stock 0, liars 3, replaced 2, rate 15, owner_outside, mentions, timeouts, aged, returning, default-invite, two-put-out | 300 s | broke move_completes | Lateness. The mention was reported. The proxy was 0.2 to 1.6 s behind all through the move, and copies were still arriving when the owner gave up |
| 10100 | 6f06e1b5 | stock 0, liars 1, replaced 2, rate 3, calamity junk, edits, former-staff, hostile-staff, mentions, two-devices | 30 s | held |  |
| 9118 | 6f06e1b5 | stock 0, rate 6, owner_outside, former-staff, hostile-staff, mentions, timeouts, aged, returning, two-devices | 22 s | held |  |
| 10102 | 6f06e1b5 | stock 3, liars 3, rate 3, edits, restrictions, timeouts, returning, default-invite, files, threads | 10 s | held |  |
| 10101 | 6f06e1b5 | stock 0, replaced 2, rate 6, edits, restrictions, small-quorum, timeouts, aged, returning, old-edits, two-devices | 2 s | held |  |
| 9102 | 6f06e1b5 | stock 0, liars 3, replaced 2, rate 15, calamity all-wiped, restrictions, replays, flooding-staff, aged, returning, two-devices, default-invite, two-put-out | 24 s | held | Played again, with priority |
| 10103 | 6f06e1b5 | stock 0, liars 3, lie_to_the_end, rate 15, owner_outside, former-staff, small-quorum, timeouts, two-devices, files, threads |  | held |  |
| 10104 | 6f06e1b5 | stock 0, roaming, rate 6, calamity junk, owner_outside, edits, flooding-staff, mentions, aged, returning, old-edits, files, threads | 2 s | held |  |
| 10105 | 6f06e1b5 | stock 0, liars 2, rate 6, calamity all-wiped, owner_outside, replays, returning, old-edits, two-put-out, files, threads |  | held |  |
| 10106 | 6f06e1b5 | stock 0, liars 2, rate 3, calamity all-wiped, owner_outside, edits, restrictions, former-staff, hostile-staff, default-invite, two-put-out, files |  | held |  |
| 10107 | 6f06e1b5 | stock 3, roaming, replaced 8, rate 6, calamity junk, owner_outside, edits, replays, mentions, timeouts, returning, old-edits, two-devices, two-put-out, files | 10 s | held |  |
| 10108 | 6f06e1b5 | stock 0, liars 3, rate 3, calamity junk, hostile-staff, mentions, timeouts, old-edits, two-devices, threads |  | held |  |
| 10109 | 6f06e1b5 | stock 0, liars 3, replaced 8, rate 6, edits, replays, returning, old-edits, default-invite, threads |  | held |  |
| 10110 | 6f06e1b5 | stock 3, roaming, rate 6, edits, timeouts, aged, returning, two-devices, default-invite, files |  | held |  |
| 10111 | 6f06e1b5 | stock 0, liars 3, replaced 2, rate 6, edits, restrictions, hostile-staff, small-quorum, timeouts, default-invite, threads |  | held |  |
| 10112 | 6f06e1b5 | stock 0, rate 3, calamity junk, owner_outside, edits, hostile-staff, flooding-staff, timeouts, old-edits, two-devices, threads |  | held |  |
| 10113 | 59a1b75f, before a rebase | stock 0, liars 1, roaming, rate 3, owner_outside, edits, former-staff, hostile-staff, replays, timeouts, aged, returning, two-devices, files | 30 s | held |  |
| 10115 | 59a1b75f, before a rebase | stock 0, liars 3, roaming, lie_to_the_end, rate 15, calamity all-wiped, edits, restrictions, two-devices, two-put-out, files |  | held |  |
| 10114 | 59a1b75f, before a rebase | stock 1, liars 3, lie_to_the_end, replaced 8, rate 15, calamity junk, hostile-staff, replays, aged, returning, files | 208 s | broke move_completes, unread_marks | **[The mark was a wrong answer](../bugs/unread-mark-waits-for-liars.md).** The move was late: it listed the new relays at about 288 s, after the owner had stopped asking |
| 10116 | 59a1b75f, before a rebase | stock 0, liars 3, replaced 2, rate 6, calamity junk, owner_outside, edits, restrictions, old-edits, default-invite |  | held |  |
| 10117 | 59a1b75f, before a rebase | stock 3, liars 3, replaced 2, rate 6, calamity junk, edits, former-staff, mentions, timeouts, old-edits |  | held |  |
| 10118 | 59a1b75f, before a rebase | stock 8, liars 1, replaced 2, rate 3, owner_outside, restrictions, small-quorum, replays, aged, returning, default-invite, files | 2 s | held |  |
| 10119 | 59a1b75f, before a rebase | stock 8, liars 1, roaming, lie_to_the_end, rate 15, owner_outside, edits, restrictions, flooding-staff, mentions, timeouts, returning, threads |  | held |  |
| 10120 | 59a1b75f, before a rebase | stock 0, liars 2, lie_to_the_end, rate 6, calamity junk, owner_outside, restrictions, flooding-staff, aged, returning, old-edits, default-invite, files, threads | 30 s | held |  |
| 10121 | 59a1b75f, before a rebase | stock 0, liars 3, roaming, lie_to_the_end, replaced 8, rate 15, small-quorum, mentions, timeouts, returning, old-edits, default-invite, two-put-out, threads | 3 s | held |  |
| 10122 | 59a1b75f, before a rebase | stock 3, liars 3, rate 15, calamity all-wiped, hostile-staff, small-quorum, mentions, timeouts, returning, two-put-out |  | held |  |
| 10123 | 59a1b75f, before a rebase | stock 1, liars 3, lie_to_the_end, rate 6, calamity junk, edits, restrictions, replays, timeouts, old-edits, files, threads |  | held |  |
| 10124 | 59a1b75f, before a rebase | stock 0, liars 3, rate 6, edits, former-staff, hostile-staff, replays, timeouts, old-edits, two-devices, default-invite |  | held |  |
| 10125 | 59a1b75f, before a rebase | stock 0, liars 3, lie_to_the_end, rate 6, owner_outside, former-staff, timeouts, aged, returning, old-edits, two-devices, default-invite, threads | 12 s | held |  |
| 10126 | 59a1b75f, before a rebase | stock 0, roaming, rate 6, owner_outside, edits, restrictions, former-staff, timeouts, aged, returning, old-edits, default-invite, two-put-out, files, threads | 2 s | held |  |
| 10127 | 59a1b75f, before a rebase | stock 0, liars 3, roaming, lie_to_the_end, replaced 8, rate 6, calamity all-wiped, edits, restrictions, hostile-staff, small-quorum, replays, flooding-staff, mentions, default-invite, files |  | held |  |
| 10128 | 59a1b75f, before a rebase | stock 3, liars 3, rate 6, edits, mentions, old-edits, two-devices, default-invite, files | 10 s | held |  |
| 10129 | 59a1b75f, before a rebase | stock 0, liars 2, lie_to_the_end, rate 3, owner_outside, restrictions, former-staff, hostile-staff, mentions, timeouts, old-edits, two-put-out, threads |  | held |  |
| 10130 | 59a1b75f, before a rebase | stock 1, liars 1, roaming, lie_to_the_end, rate 15, calamity junk, owner_outside, edits, restrictions, timeouts, returning, default-invite, threads |  | held |  |
| 10131 | 59a1b75f, before a rebase | stock 8, rate 6, owner_outside, edits, restrictions, former-staff, hostile-staff, small-quorum, mentions, timeouts, aged, returning, two-devices, default-invite, two-put-out, threads | 2 s | held |  |
| 10132 | 59a1b75f, before a rebase | stock 0, liars 3, roaming, lie_to_the_end, rate 15, calamity junk, edits, former-staff, small-quorum, flooding-staff, mentions, returning, old-edits, default-invite, two-put-out, files, threads |  | held |  |
| 10133 | 59a1b75f, before a rebase | stock 0, lie_to_the_end, rate 6, owner_outside, edits, former-staff, hostile-staff, replays, timeouts, aged, returning, old-edits, two-devices, default-invite, two-put-out | 2 s | held |  |
| 10134 | 59a1b75f, before a rebase | stock 1, liars 3, roaming, lie_to_the_end, replaced 2, rate 6, owner_outside, edits, restrictions, hostile-staff, flooding-staff, mentions, two-devices, default-invite, files |  | held |  |
| 10135 | 59a1b75f, before a rebase | stock 8, liars 1, rate 6, restrictions, hostile-staff, timeouts, old-edits, default-invite, two-put-out, threads | 10 s | broke prompt_read | An alarm, and not the machine: [below](#two-that-were-open) |
| 10136 | 59a1b75f, before a rebase | stock 0, liars 3, rate 6, edits, mentions, aged, returning, old-edits, two-devices, files, threads | 3 s | broke prompt_send | A stall of 16 s, where 15 are allowed: [below](#two-that-were-open) |
| 10137 | 59a1b75f, before a rebase | stock 0, liars 1, roaming, rate 6, calamity junk, restrictions, mentions, old-edits, two-devices, two-put-out, files, threads |  | held |  |
| 10138 | 59a1b75f, before a rebase | stock 3, liars 3, rate 15, calamity all-wiped, restrictions, former-staff, mentions, returning, old-edits, two-devices, two-put-out | 10 s | held |  |
| 10139 | 59a1b75f, before a rebase | stock 0, liars 3, roaming, rate 3, calamity junk, restrictions, former-staff, hostile-staff, replays, mentions, returning, two-devices |  | held |  |
| 10140 | 59a1b75f, before a rebase | stock 3, liars 3, replaced 2, rate 6, edits, timeouts, files | 10 s | held |  |
| 10114 | d081268d | stock 1, liars 3, lie_to_the_end, replaced 8, rate 15, calamity junk, hostile-staff, replays, aged, returning, files | 167 s | broke move_completes | Played again after that fix. The mark came, and the move was as late as before |
| 9114 | d081268d | stock 0, liars 3, replaced 2, rate 15, owner_outside, mentions, timeouts, aged, returning, default-invite, two-put-out | 46 s | held | Played again, with priority |
| 10141 | d081268d | stock 0, liars 3, rate 15, edits, restrictions, mentions, timeouts, old-edits, files, threads |  | held |  |
| 10142 | d081268d | stock 8, liars 1, replaced 8, rate 6, mentions, aged, returning, old-edits, two-devices, files | 2 s | held |  |
| 10143 | d081268d | stock 0, liars 3, roaming, replaced 2, rate 6, calamity all-wiped, owner_outside, edits, small-quorum, mentions, old-edits |  | held |  |

**The late moves** all had three liars, 15 messages a second and 300 rotations. In each the proxy falls behind just as the copying begins, and the copying never stops. Once the owner's copy is late, members start their own, so a new relay is offered each envelope two to four times, which makes it later still.
9102 ended in time when it had the processor. 9118's late messages did not come back, so they remain untraced.

### Two other failures on a loaded machine

- **`strict-relays`** had 21 of 200 members not caught up at the start. Members connect over the first 60% of a warm-up of 7 or 8 s, so the last have about 3 s, of which round trips to the farthest relay take most.
  On 6f06e1b5 it passed on 12 reserved cores, and just afterwards failed in the same way, with 159 of 200, on cores with a load of about 190. The slowest returners took 4.5 s in one and 7.0 s in the other. So it needs idle cores. Its warm-up was left as it is.
- **`moved_with_everything`** failed once, and that output was not kept. It passed 6 of 6 plays on 6f06e1b5, and 10 of 10 on 59a1b75f, six at a time on loaded cores. So the cause is not known.

### Two that were open

Both have since been fixed: [the threads](../bugs/thread-reads-hold-each-other.md) and [the start](../bugs/start-after-swallowed-requests.md).

- **Seed 10135,** on eight stock relays, with a hostile moderator and a void rotation. From 60 to 164 s, every read of a thread on two devices called itself partial, most after 25 to 50 s, and so did their later reads of its channel. A third device read the same threads in 1 to 4 s.
  Their reads of the channel were whole as soon as no others overlapped them. The likely cause, from the code and not from a test: all pages of `history/amendments.rs` share one set of received envelopes, so one that awaits a key holds every page until none is running.
- **Seed 10136.** A member restarted at 83 s, was partitioned from 87 to 94 s, and had requests swallowed by three relays until then. She was still catching up at 106 s, when three others went down, and she ended 3.5 s after they were back.
  So she probably waited for an answer from a former liar for 30 s. Why she did not ask again was not traced.

## From seed 11200, with member roles

| Seed | Commit | Plan | Too busy for | Result | Cause |
| --- | --- | --- | --- | --- | --- |
| 11200 | bbc14ff0 | stock 0, liars 3, rate 6, calamity junk |  | not played to the end | A paused relay died of SIGHUP, probably because the shell that had started the play exited |
| 11201 | bbc14ff0 | stock 1, rate 15, calamity all-wiped, owner_outside |  | held |  |
| 11200 | 708ce370 | stock 0, liars 3, rate 6, calamity junk | 95 s | held |  |
| 11202 | 708ce370 | stock 3, liars 3, rate 3 | 82 s | held |  |
| 11203 | 708ce370 | stock 0, liars 3, roaming, lie_to_the_end, replaced 2, rate 3, owner_outside | 101 s | broke no_hang, role_mentions | A `read` took 85 s while the machine was too busy. An `@everyone` from the last second of the move came 26 and 30 s late, though its call was saved at once. By reading, a fetch that the move cut short waits 30 s. [A shorter wait](../trials/late-call.mbox) was never tried: [the fetch now starts again](../reviewing-member-roles.md#findings) |
| 11204 | 708ce370 | stock 0, liars 2, lie_to_the_end, rate 6, calamity junk |  | held |  |
| 11205 | 708ce370 | stock 0, liars 2, rate 6, calamity junk |  | held |  |

## From seed 12000, during the last fixes

44 new seeds were played on 0b33b0e7 and a4bfe6a9, at a load of 100 to 300. 27 held, nine broke, and eight were not played to the end: seven aged ones passed the 90 s for setting up, and 12015 its whole time.
From 12100 on the check had quotas, clusters, lost OKs and pretenders. Before 12121 half of the seeds drew `lost-oks`, and now a third do.

| Seed | Broke | Class | Cause |
| --- | --- | --- | --- |
| 12004 | `unread_marks` | Wrong | After a move and a restart, an unread mark was gone. Fixed in b022f6f9 |
| 12005 | `exit_codes` | Wrong | A newcomer to a private channel was told that it did not exist. Fixed in 20fca5fc |
| 12005, 12009 | `prompt_mention` | The check's | A member mentioned himself from a second device |
| 12007 | `prompt_delivery` | Slow | [A post came 33 s late](../bugs/late-post-among-quick-rotations.md) |
| 12101, and a calm run | `listing_comes` | Stall | A client kept a relay's NIP-11 document across its restart with `--carry`, and so showed no pass. Fixed in e4fc47b6 |
| 12105 | `prompt_read` | Stall, then alarm | After five relays were wiped, the owner was held until 34 s after the last fault. The machine was starved, and it was not traced further. A later play showed [a cause](../bugs/hold-after-a-wipe.md) |
| 12120, 12125, and a calm run | `recovery` | Alarm | A thief took a member out of the private channel, who then [lacked its void key](../bugs/void-channel-key-is-not-passed-on.md) |
| 12121 | `no_hang` | Slow | A `read` took 79 s on a starved machine. For 35 of them it was cut off from most relays |

## From seed 13000, after the last fixes

Seeds 13000 to 13099 were played on a release build of fd9e105c with Kafka, 20 at a time on 28 cores, with homes and relays in memory. `make under-load SEEDS=13000..13100 FEATURES=kafka` has the same plans.
**91 held, five broke, and four were not played to the end. None showed a loss, a leak or a wrong answer.**

| Seed | Broke | Class | Cause |
| --- | --- | --- | --- |
| 13012 | `prompt_catch_up` | Slow | A returner to an aged community, beside three liars, had her last missed posts after 21 s, where 15 are allowed |
| 13028 | `small_quorum_talks` | Stall | Devices that reached both sides of a partition brought a rotation to the three relays, but not an earlier one of that side. Sends there waited 19 s, until it healed |
| 13051 | `listing_comes` | Stall | The owner restarted during a move, just after seven relays were wiped. She showed five relays a pass, and three none, though she was connected to them. Those refused her chat until the move dropped them. Her links to those three had been cut until 0.1 s after her start. The cause was not found |
| 13081 | `restrictions_hold` | The check's | The admin was shown a marked post from a lockdown that she had lifted a second before. The proxy held her edit back for 4 s, and the check dates it by its publication. Corrected in e5f66fd7 |
| 13092 | `move_completes` | Slow | An aged community's move to eight relays was still copying when the owner gave up. The proxy was behind for 281 s |
| 13072 | Out of time in its last reads | Slow, alarm | After a wipe, beside two liars and a flooding moderator, two old relays were not retired in 169 s, though nothing was listed as owed. Most late reads of #general took 17 to 57 s, and many said that they were incomplete, also once the proxy had caught up. Not traced further. As far as it goes, its record breaks only `move_completes`, `prompt_read` and `recovery` |
| 13003 | Not played | The check's | Two restorations of one home overlapped, and used one folder. With a folder for each, on the branch `wip/checker`, it held |
| 13084, 13088 | Not played | The check's | Setting up an aged community passed 90 s on the full machine. Played once more, 13088 held, and 13084 broke `move_completes` as 13092 did |

The 96 that ended played these: files 39, a returning follower 39, threads 36, direct messages 36, the default invite 34, lost OKs 34, old edits 31, restrictions 29, an aged community 25, two devices 25, quotas 20, a change of owner 20 (12 by theft), a move 18, a cluster 10 and member roles 9.
They and the three replays below judged 60,531 saves, 265,325 deliveries and 451,493 cases of secrecy.

- In 53 seeds the machine was at times too busy to judge deadlines: 12% of all the time played.
- `hostile_staff_ousted` had no cases. Every other check had some.
- fd9e105c had a fault that these seeds did not find: [a stale key in a partition during a move](../reviewing-the-last-changes.md).

That fix and two others made bdc7afd7. On it, the first twelve seeds from 13100 on that change relays were played, five at a time. Ten held.

| Seed | Broke | Class | Cause |
| --- | --- | --- | --- |
| 13134 | `prompt_delivery` | Slow | A post was sealed 0.3 s before a rotation, and 4 s after the relays were switched. All eight new ones stored it at once, and none lied or was down. Three followers got it 14 to 15 s late, just as the next change of the list made them reconnect. [It is the second such post](../bugs/late-post-among-quick-rotations.md), and neither is known to have come by itself |
| 13146 | `move_completes` | Slow | As 13092 |

Seeds 10135, 10136 and 12004, which had broken earlier, held on both builds.

## From seed 13300, with searches, exports and pins

At 9124ba18, three at a time beside compilers. Ten of seeds 13300 to 13311 held, and five were too busy to judge some deadlines. All 760 cases of the new checks held.

| Seed | Broke | What happened |
| --- | --- | --- |
| 13309 | `prompt_read` | All eight relays, one of them stock, were wiped and refilled. With two down, reads said that three had not answered |
| 13311 | `no_hang` | Pages of one app took 21 and 22 s, against 20, in a run that was too busy for 30 s. Not traced |

## Three old seeds again

| Seed | Code | Result |
| --- | --- | --- |
| 9118, 13012 | About 14ac719d | Both **broke** `catch_up` and `prompt_catch_up`: [a follower without a mark](../bugs/return-after-quick-rotations.md) |
| 13028 | About 14ac719d | **Broke** `small_quorum_talks`: [a rotator who reached both sides](../bugs/rotation-crosses-a-partition.md). It was not played after that fix |
| 9118, 13012 | 73959ee8 | Both held |

## From seed 14000, beside compilers

Four at a time on eight cores, at a load of 100 to 400, with homes and relays in memory. Nearly all were at times too busy to judge deadlines.

Seeds 14000 to 14041 were played at 7b095218. **28 held, nine broke, and five were not played to the end.** 14042 to 14045 were stopped for a newer build.

| Seed | Broke | Class | Cause |
| --- | --- | --- | --- |
| 14032 | `message_kept`, `recovery` | Wrong, and the check's | All eight relays were wiped, one of them stock, and nobody refilled the chat. New devices read it as whole, [without the lost posts](../bugs/restored-public-channel-passes-for-whole.md), which no check notices. `message_kept` asked for a copy that came back 50 s after the reads, and is mended. One app's last pages ran out of time beside two liars |
| 14009, 14033 | `prompt_read` | Alarm | As 13309: stock relays, one relay wiped or restored earlier, and two down. By reading, no marks had yet proved the refill to those readers. 14009 held when played again |
| 14002 | `silence` | The check's | The owner showed posts by someone whom she had just readmitted. The proxy took 2 s to let that out. Mended |
| 14021 | `shares_hold` | The check's | A relay was rolled back to before the raider's key was replaced, and took it for 15 s after its next listing, as documented. Mended |
| 14038 | `no_hang` | The check's | A command's seconds on a starved machine were counted. Mended |
| 14018, 14028 | `move_completes` | Slow | The starved proxies were still carrying the move when the owner stopped asking. Both held at d2258e43, with more room |
| 14022 | Both refills | Slow | Eight stock relays and two liars, starved for 150 s. It held at d2258e43, when it was never too busy |
| 14001, 14017, 14024, 14026 | Not played | | Setting up an aged community passed 90 s. 14001 was tried twice |
| 14014 | Not played | | An aged community, starved throughout, ran out of time before its last reads |

Three older seeds were played there too, after a first try of 13081 and 13311 from a copy of the check that lacked a script.

| Seed | Result |
| --- | --- |
| 13081 | Held. Its check was corrected in e5f66fd7 |
| 13203 | Held. It is said to have broken `role_delivery` once, but no record was kept, so that stays untraced |
| 13311 | **Broke** `no_hang` as 14038 did, by an export that was making progress. Its earlier pages of 21 and 22 s were probably a starved app's: a page gives up after 19 s, and 20 are allowed |

At d2258e43, seeds 14050 to 14060, 14063, 14001, and four with a lost key and a wipe of all relays (14175, 14210, 14270, 14435) were played. **13 held, three broke, and one was not played to the end.** Those still running were then stopped.

| Seed | Broke | Class | Cause |
| --- | --- | --- | --- |
| 14001 | `whole_read`, `message_kept`, `delivery`, `slow_mode_agrees` | **Loss** | [Slow mode hid a saved post of a member with two devices](../bugs/slow-mode-hides-a-saved-post.md) |
| 14054 | `prompt_read` | Alarm | Three reads ran out of time while one relay held requests back and then swallowed them. Probably [`late-pages-after-lies`](../bugs/late-pages-after-lies.md) |
| 14055 | `recovery` | Alarm | After a theft and a wipe of seven relays, a new device lacked a withdrawn key of the private channel. The thieves had rotated it three times. Not traced further |
| 14175 | Not played | The check's | The wipe came before the lost key was replaced, which now takes a rescue. The wipe now waits, and the seed then held. That rescue is not played under load |
