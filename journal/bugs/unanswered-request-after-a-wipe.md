# An unanswered request reads as incomplete after a wipe (open)

Found by a model that checked a record of clients' requests.

**How it shows.** Three of eight relays are wiped while two members are away. One later sends the other a first direct message. Until he answers, or for 30 days, her `read --dm` and `search` exit with 4, and the warning's remedy does not help.

**Cause.** Her pages wait for his voucher. He leaves none for a request, since that would tell her that he has been online.

No fix has been tried. Without that wait, an earlier request of his that the wipe lost would go unreported.

**Test.** `hostile::direct_moves::a_request_that_was_begun_after_a_wipe`, expected to fail.

**Since the verdict.** Under [one verdict](../one-verdict.md) a replaced minority only warns. It is left for a wipe of a majority.
