# File notes

## The problem

Only a post named its files. So the owner took any member's word that a private channel's files had followed a move ([`move-drops-private-files`](bugs/move-drops-private-files.md)), and a steward who had joined without history
refilled none of the earlier ones ([`keyless-steward-refills-no-files`](bugs/keyless-steward-refills-no-files.md)). Each had a test that lost a file and reported success.

## What was built

The author publishes a [note](../docs/reference/files.md#notes) of a post's hashes under the scope's text key, and the post is no better saved than that. Stewards have all text keys by links, and the owner gets a private channel's by a loan.
A loan cannot be false, since the rotation commits to the key, so a liar cannot show her an empty list. She reads every noted file back from the new servers, and copies what is lacking.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who names the files? | The author, as she posts | Talliers, in tallies. A private channel may have no steward, so its tallier is the member who may lie. Tallies are also 30 s behind, and would have to follow deletions |
| Where? | An envelope of its own | A trailer on the post, which would be saved with it for free. Earlier programs could not open such a post, and a copier would download all chat to find the few with files |
| Under which key? | The scope's text key | The community's, for all scopes. That needs no loan, and would cover direct messages too. But every member would learn when files are sent in private, and could use their hashes as below |
| At which address? | One of their own | The tallies' shared one, which comparisons ask for already. Members take any envelope there for a sign that somebody has tallied |
| Do members still give receipts? | Yes | Files from earlier releases have no note, and the receipt's sender is the one who lends the keys |
| Are deletions noted? | Yes, signed by the uploader's key | Without that each deleted file counts as lost, holds a move while an old server is down, and returns from a restored server |

## What it costs

- One envelope for each post with files, of the size of a short message, and one when they are deleted. A comparison asks for one more address for each address secret.
- A change of servers now takes a loan, so it shows the owner a private channel's times, sizes and mentions, as a change of relays does. The channel's stewards then move it to new addresses.
- The owner downloads private channels' files to check them. An author who deletes one tries twice as many keys, if a copy stays after her own has gone.

## What is left

- Files from earlier releases have no note. Their authors could write them, but the owner could not tell when all had.
- `copy-is-deleted-by-its-uploader`, found by reading. A copier counts any sound copy as in place, and Blossom does not say whose it is. So a member who knows a hash can upload the file to the new servers first, and delete it after the move. That was always so for public channels.
  The cure is for the owner to upload her own copy whatever is there. It doubles the room of each file that an author or member has carried, and repeats every upload when an interrupted change is given again.
  It ended so: she uploads one copy, and only of a file that a server which goes still has. A private channel's file then has four copies where it had three, or two on a single server.
- A member can note files that do not exist. They count as lost, and hold a change while an old server is down. So can a post.
