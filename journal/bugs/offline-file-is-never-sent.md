# A post with a file was not queued

**Found by** a model that tried the app's screens as a user would.

**How it showed.** Sent offline, it waited for Retry for ever. A reload destroyed it (`closed-tab-loses-post`), and later texts overtook it (`text-overtakes-an-upload`).

**Cause.** It waited in the page's memory.

**Fix.** The page hands a file over before it is uploaded. If the post is sent before the servers have it, its ciphertext goes to the disk, and the post waits in the outbox with `Hold::Uploading`. So it is listed, cancelled, inherited and given up as any other. Later posts in its channel wait behind it. Five refusals in a row give it up, with the reason.

**Test.** `files.spec.ts`, in `moot app` and in the site.

**Cost.** A file that is still on its way at the send is written once more, and that connection's later calls wait for it. While a file is being encrypted, its post is still only in the page, which says so.

**Tried first.** With a write-ahead log and small pages, a post with 30 MB was not queued within a minute in a private window.

**Not chosen.** IndexedDB in the page would have needed its own sealing, order and hand-over between tabs, and the command line could not have seen the post.

**What the fix broke**, found by a model that tested it from outside. The tests are at the end of `runtime/tests/files.rs`.

- `relay-restart-destroys-a-queued-file`. Every status counted as a refusal, so a proxy's 502 gave the post up in 15 s and deleted its file. 408, 429 and 5xx are `Fault::Busy`, and are waited out. 501 and 507 (no room) stay final, so that the member hears the reason.
- `file-post-mutes-the-channel`. A file needs three servers and chat only two, so with one relay down later texts waited without bound. Once a try fails that began and ended with the relays in reach, later posts pass, except answers to that post. Going offline restores the order.
- `moot outbox` said that it was incomplete, because `unsent` counted a post's list of files as an item. It reads the records of work to leave those out, which costs a decryption each.
- `short-commands-never-send-a-queued-file`. Each command began the upload and exited. It stays for an upload that has not stalled, within its timeout. This one was checked from outside, and has no test here.
- `restored-home-deletes-a-saved-posts-file`. A restored home gives up what was queued, and the files of such a post were discarded as a cancelled one's are, though the post had gone out since the backup. Its list of uploads is dropped with it, so nothing is deleted from the servers. If it never went out, they may keep ciphertext that nobody can read. Its test is in `hostile::slow_mode`.

**What was left of two of those.**

- `file-post-mutes-the-channel`. A server that hung held later posts for 30 s or more, until the try failed. They pass once next to nothing has been uploaded for 7 s. An answer to the post still waits for it, on purpose: nobody could see what it answers. The test is `a_server_that_hangs_does_not_mute_the_channel`.
- `short-commands-never-send-a-queued-file`. The timeout counted from the start, though it is for time in which nothing moves. A command stays while the upload moves, says so, and warns if it leaves one. Blossom cannot resume an upload, but a later try leaves out the servers that have the file. The test is in `e2e::moved_files`. So a command can stay for minutes after its answer.

**What is left of `closed-tab-loses-post`.** A page can read a picked file only while it lives, so a tab that dies before the file has been read once cannot send it. Putting the `File` in IndexedDB at once would leave it unencrypted beside a passphrase. The page asks before it closes.
Its words are kept with the tab's sealed drafts, so a reload or a restored tab has them in the box again, and says that the files must be attached again. The rest is the expected failure in `files.spec.ts`.
