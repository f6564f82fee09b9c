# Judging at reading

**Problem.** The store kept verdicts that can change as if they were facts. It dropped what staff had hidden, and wrote edits over posts. So two devices with the same log showed different things,
by when each had been online. Five stories from outside showed that.

| For a hidden message | Verdict |
| --- | --- |
| Keep a stub, and open a gap when its verdict changes | Only for bans, timeouts and lockdowns (`store/withheld.rs`). The post is gone if the relays have expired it, and missing while offline. Going through the stubs after each fold would be dear with 3,000 bans, so there is one for each author and channel, and a search or an export looks at them |
| Keep every hidden message, and judge all of it at reading | Not built. A verdict on a timeout or a removal goes by the message's head and epoch, and by whether it came live, which a row does not have. And an honest post that is sealed again later would be stuck behind its hidden copy |
| **Keep what only a purge or a removal hides** | Chosen. Those two go by author and id alone, and every reading already asked about them |

| For edits | Verdict |
| --- | --- |
| Write the shown text again whenever the log changes | The same scan after each fold |
| Index all of a post's texts in one row, and check each match | A bot that edits one post all day would index quadratically, and the check would need a second tokenizer |
| **One row of the index for each version** | Chosen. A match counts if its version is the one shown |

`store::tests::verdicts` gives one device shuffled messages under changing purges, removals, blocks and lockdowns, and compares its pages and searches with a new device's.
