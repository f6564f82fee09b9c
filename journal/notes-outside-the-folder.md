# Notes outside the relay's folder

**The problem.** A relay judged its folder by the dates and inodes of the files in it. Those guesses erred both ways. A snapshot, or an original that came back after a copy had served, kept its name, and a member then sent under
a key that the banned held ([the trial](trials/former-store.py.txt)). A `chmod`, a hard link or a move to another disk gave a whole store a new name.

**The decision.** The relay keeps two small notes in a state folder (`crates/relay/src/notes`). One for each store has its address, run, offset and count of commits. One for each address names the store that served there last.

| At a start, the notes show that the folder | Result |
| --- | --- |
| Is behind its store's note, or another store has served at its address since it did | A new name, and `backed_up_at` is the second in which it last served |
| Has reached the note, at the same address, and the note is untouched | It keeps its name, whatever its files' dates say |
| Neither | The old guesses. A copy tells `served_until` and `first_created_at`, and `moot relay moved` overrules the guess |

It costs one write of under 100 bytes for each commit, and one sync a second while there are commits. Neither was timed.

## What the first design would have got wrong

- **One note for each address** renames any stored folder that is started on a port which an unrelated relay once had. So a store must have served there itself.
- **Machines that share a home** can all listen at one address. A running relay that finds another's name there marks the address as shared, and it then proves nothing.
- **A note can be restored with the folder.** It would then prove an old copy whole, which the guesses had caught. So it holds the time of its writing, and proves nothing if its file changed later.
- **A trial of a copy on another port** would take the name from the original. So only the same address keeps it.
- **Counting commits** is fooled by `--mirror` or `import`, which run first and add some. So the offset at which the noted run ended is compared too.
- **A flag for a moved folder** would stay in the unit file, and bless every later restore. So it is a command.

## In the client: overlapping outages were not built

[The proposal](bugs-said-to-have-no-fix-again.md#in-the-client) held sends while relays whose outages overlap make a majority with the silent ones. With the notes, it would add only rollbacks of whole machines.

| Test | Who would wait, with no steward online, though nothing was lost |
| --- | --- |
| Two overlapping outages, as proposed | Everyone who was away, if two of eight relays were once down together and three others are down now. That breaks the promise that three faulty relays stop nothing |
| All that answered were down together | Everyone who was away, after a power cut from which one relay does not return |
| **The log has a reset inside the store's outage** | Nobody, since another store did serve there. Chosen: `net/former_stores.rs` |

The last closes the trial with the notes deleted. Staff end the doubt by a reset for the store's return. A hostile moderator can date a reset inside a real outage, so the doubt holds only while some relay is silent.
It needs no heartbeat, since an outage that begins too early does no harm. None was built, and an idle relay still writes nothing.

## Folders from before manifests

`copy-restored-in-place-keeps-its-name` stays. The proposal was to refuse such a folder without a flag. Every relay that upgrades from 0fc936e or earlier would then stay down until its operator acts, and a new name for all
would hold every community on it. The leak needs a restore of such a folder just before that one upgrade. Deleting nothing and guessing as before was judged the smaller harm.

**Tests.** `notes::tests` in the relay, `e2e::operating::nor_is_one_whose_folder_was_left_alone`, and `hostile::going_on::a_store_that_comes_back_…`.
`scripts/roll-back` deletes the notes, so the tests of silent rollbacks still play one.

**What is left.** A whole machine's snapshot, a container with no volume for the notes, an original that returns on another machine to a member whose log lacks the reset, clusters, and stock relays.
Two unrelated folders that take turns at one address rename each other.

## Notes only accuse

The second row of the table above was [wrong](attacks-on-the-second-fixes.md#stale-note-blesses-a-copy): a folder can serve without its notes, and then be put back to the state that they describe.

| Option | Verdict |
| --- | --- |
| Bless only the very same files, by inode | A copy that is put back in place has them too, as has an original that was moved aside and back |
| Bless a copy while its original lies unchanged at the noted path | Sound, but `mv` and a new mount leave no original |
| Refuse to start until the operator says which it was | A relay that is down needs a person, and one that is renamed heals by itself |
| **Never bless** | Chosen. The files' dates decide, as in a0c9632e, and `moot relay moved` overrules them |

The price is that `healthy-store-is-renamed` and `hard-link-renames-the-store` hold on every relay again. A note no longer has a date.

## A store takes a place by saving something

A second on a mistyped `--data` renamed the real store. Now an address's note lists the stores that have started there, and a run's first commit strikes out the others.
Two folders that both save events still rename each other. We weighed comparing the addresses that each had been sent. But a member can give an empty relay a channel's first post before she gives it the log,
and the returning store would then pass for unrelated while it lacks that post.
