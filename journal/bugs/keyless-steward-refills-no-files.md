# A steward without the early keys refills none of their files

Found by a model that tested the owner's tools from outside.

**How it showed.** A steward had joined under `--history off`. Each of three relays was wiped and refilled in turn. The earlier text survived, and its files did not.

**Cause.** A file is named only inside its post, which that steward cannot open. And only the first steward in line acted on a wipe, so the files were lost even while one with every key was online.

**Fix.** The first eight stewards each go through the files after a wipe, the second after 10 s and the eighth after eight minutes.

**Cost.** Each of them fetches all history once, and asks after every file at each wipe.

**What is left.** If none of them has the keys, only a file's author refills it. Two ways to do without the keys were weighed:

- Relays could list a community's files. Blossom lists only by uploader, and ours are unlinkable on purpose. The copier could not tell a file from a liar's junk, and its author could not delete her copy, since they would share no key.
- Staff with keys could publish the hashes and authors. That tells those who may not read a post who sent a file and when, and the copier would still not see deletions.

**Test.** `e2e::moved_files::keyless_steward_refills_no_files`. 

**How it ended.** [File notes](../file-notes.md) name no author, and carry deletions. A steward without the keys refills by them, and the author can delete her copies. What is left is files from earlier releases, which have no note.

**Later.** An author's device notes her earlier files once (`runtime/community/file_noting.rs`). Staff cannot do it for her: a note names her uploader's key, which only she can derive, and without it she could neither delete a copy nor end the note.
What is left is the earlier files of authors who do not return.

**Later still.** Staff can do it after all. A copier already has a key in common with each author, and a note can name the uploader that follows from that. If any steward might, an author would have to try every pair of noter and copier.
So only the owner does, as she switches the format: no earlier release posts after that, and the log says who she was. An author who deletes an earlier post ends that note too, and tries one more key for each copier.

The switch reads all history once more for it. The test is the last step of `blackbox/stories/stored/play.py`, on the files that formats 3 and 4 stored.

What is left is an earlier file that nobody who can read its post has noted: before the switch, or in a private channel without the owner, while its author stays away. It is lost only if every server loses it while no such reader is a running steward.
Whoever is online then holds nothing that names the file, and cannot keep a server from being wiped. So there is nothing to wait for or to refuse.

**A second opinion,** by a model that wrote none of this. **The argument holds** for waiting and refusing. For private channels without the owner it is a price: a steward who can read them could note their files, if authors tried more keys.
