# A review of the last changes

An independent reviewer read the riskier changes from 0b33b0e7 to fd9e105c for losses, leaks and wrong answers, with three lying relays of eight and hostile members and staff in mind.
The reshaping of the client, the web app, the lab and most changes for speed were not read.

## Faults that were played

| Fault | Events | Now |
| --- | --- | --- |
| [A send under a stale key](bugs/move-in-a-partition.md) | The owner adds relays as a partition parts her from most of the old ones, which then save a ban and a rotation | One change is taken back, and filling waits |
| Edits were called whole though their address was unknown | A member attests to a rotation that the reader cannot open. Her search for edits covers that time all the same, so a post that was deleted then passes for current | It is whole only from after that epoch |

To call none of the search whole was simpler. But a key may never come, and every later result would then be unchecked for good. One such key in a private channel still marks the older results of all the channels that are searched with it.
The search now also waits for the search for void rotations, as history does.

A thread that lacked a key said that the relays had not finished answering. The client now gives the cause. That much has a test, and the runtime's choice of words for it has none.

## Read and not played

| Change | Why it holds | What remains |
| --- | --- | --- |
| Marks under earlier keys | Each such key needs the channel's present secret, and nobody who had that has been put out since | One added relay's mark is enough, so a liar can show it and hide the copies while all the first relays are down. That was so before, but a rotation ended it |
| A refill outlasts its steward's restart | An honest relay loses nothing during a run, and a stock one names no run. A liar could always pass for a witness | |
| The usual rotation skips earlier epochs | A rival, a void or unknown key, a new address or a changed verdict takes the long way | |
| Time for a late rotation's chat | It is bounded at 1 MB and 4 s, and a second epoch starts with nothing excused | |
| Stewards' copies of a rotation | Only the current one is copied, and the genesis only with enough witnesses | A liar can draw one envelope from each steward for each rotation |
| Links to void channel keys | The deal is checked as any other, and a link opens no message | |
| Vouchers for direct messages | They are read before the page, and a device's `from` is set only once it has the log | Both members have the voucher's key, so one can forge the other's, and turn a firm gap into a warning. It is not under the community's key, so a removed member can open one. A search for edits ignores the gap |
| `pager` | A page and its moves are read in one transaction | An author can move a post that came by history any distance back, even after a page has shown it |
