# Bugs that were said to have no fix, a third time

**The problem.** The fixes after [the second review](bugs-said-to-have-no-fix-again.md) left new arguments that the rest cannot be fixed. Most became
[assumptions in the threat model](../docs/security/threat-model.md#what-no-client-can-tell-apart). A model that wrote none of them asked two things of each.
Are the two runs really the same to the program? And would waiting or refusing in just that case fix it?

**The result.** Six fail, in whole or in part, and belong among the known issues. Each of them weighs a price, and is no proof. All was read at 12bd8629, and nothing was played or built.
Paths without a crate start at `crates/client/src`.

## Those that fail

**A wiped stock relay is seen empty by staff** (`emptied-relays-answer-is-final`). Later readers do get the same bytes as if the post had never been sent. But in two of three cases it is our own client that removes the sign, and it has just seen the relay empty (`replication/resets.rs`, `marking`).

| Who gives it the start of the log | Verdict |
| --- | --- |
| A stranger | Holds |
| Staff, before the switch of format, when they can sign no reset | Fails, and the assumption does not cover it, since staff did see the relay empty. They could withhold it from an emptied majority until the owner has switched |
| A member, when no holder is out of reach | Fails. She could give all else and withhold that, as she does when one is. Sends would then wait for staff, as they wait for the owner on our relays. The price is that the genesis lives only on devices meanwhile |

**A purged member's earlier tallies count** (`purge-keeps-a-false-tally`). A reader knows when a time is accounted for by purged signers alone (`history/audit.rs`), and at 6cceb3f4 called it incomplete.
That was a false alarm if she had been honest, and the owner's acceptance ended it. Now it is a whole read without the post if she lied. For a thief's keys the opposite was chosen: [a purge is no acceptance](bugs/heirs-retire-drops-posts.md#a-purge-is-no-acceptance).
A warning would be the least that tells the reader.

**An owner whose device lost sight of the relays for at most 30 s has every removal** (`stale-owner-vouches`). The device cannot tell whether it or the relays were away. But it knows that it lost sight of them, and that most came back empty (`net/last_word.rs`).
Asking her then too closes the leak. The price is that no steward gets over such a loss unattended. The other half holds: nothing can check her confirmation.

**A file from an earlier release is copied by an honest member.** That is every file that any community has today. The argument is that the owner could not tell when all had been noted.

| Half | Verdict |
| --- | --- |
| `move-drops-private-files` | Holds. The member who would write the notes is the one who may lie |
| `keyless-steward-refills-no-files` | Fails. A refill needs no proof that all are noted, and a note needs no signature of the author's. An author, or staff who can read the post, could note old files once. It would then take only one visit after the upgrade, where now it takes one during each wipe |

**The disk does not damage the log just after work is queued** (`damaged-log-drops-queued-posts`). Only damage to the last commit looks like a torn write. Damage to any earlier frame leaves sound commits beyond the break,
which [were not looked for](what-a-disk-loses-and-keeps.md#queued-work-and-the-log) since that "could only say that work is lost". Saying so is what is asked of a program that cannot do more. Emptying the log before each answer would close it all, for three syncs a post.
It takes a kill within half a second and then damage, so it is the least of these.

**A post reaches its relays before its date is tallied, or a steward meets it** (`repeat-is-in-no-tally`). On relays with feeds a steward meets it and does not tally it, which `hostile::false_losses` expects to fail. So the assumption can hold while the promise breaks.
The cause was not found, which is no argument. The README still lists it, and the assumption should say "on stock relays".

## Those that hold

| Assumption | What was tried against it |
| --- | --- |
| A relay that lost a removal still shows that it may have (`replayed-relay-vouches`) | Overlapping outages are a sign that the client has. But the same outages, with three relays down and nothing lost, are a run in which it must send |
| A relay in reach has any copy that a device sent | It could wait while three relays are out of reach, but the same answers come if the post never left. A key that is late is another matter, and [is listed](changed-tests.md#the-rows-that-left-the-readme-in-fe2262d3) |
| The device that was given `moot name` has connected since | The other devices have the same bytes. Refusing to rename offline would not order two names that no relay has dated |
| A device runs for a moment after a deletion | One that is killed just before the deletion has the same disk. The moment can be 10 s on a slow disk, as after an edit |
| A name after an `@` is a present or former member's | `@Ana Maria` and `@Ana Look` are alike. The assumption should except the purged, whose names are left out on purpose |
| What staff hide is shown again within 30 days | It is a choice, since the device knows what it erased. But the relays have expired those posts, so no promise covers them, and every device reads as a new one does |

## Other arguments

| Argument | Verdict |
| --- | --- |
| Two of three relays are restored while the third stayed up | Holds. Add a sender who reaches only those two, saves a post and goes. The third's envelopes and outages are the same, and so are the backups. Only a tally or that sender could tell. Reads are incomplete, so the test's old control cannot return |
| Relays were wiped in turn under a0c9632e | Holds. An old envelope that survives may have been offered again by its sender after a wipe of all |
| `silent-channel-is-called-lost` | Holds, as before |
| `copy-restored-in-place-keeps-its-name` is not worth fixing | It is a price, as its page says, and the row stays. The price has fallen: `moot relay moved` is now the operator's word that the proposal lacked, so refusing a folder from before manifests would cost one command at one upgrade. What speaks against it is that earlier folders must open unattended |
| `suspended-process` | Holds for commands that sign, send or cancel. It fails for `read`, `search` and `members`, which need no queue and no signer, and could run on a private copy or fetch afresh. The page's objection, that a post would pass the frozen one's ban, does not touch them. On a0c9632e they worked unless it froze in a write, and the expected failure asks for just a read. The row stays, and promise 25 excuses more than it must |
| [What tallies did not replace](what-tallies-did-not-replace.md) | Holds. A tally is a lasting claim about a majority's chat, and none of those parts asks that. No reader's code takes a receipt. One reason is out of date, since an early tally now claims up to the present, but a receipt also covers the log and the keys. No deletion was tried there or here |
