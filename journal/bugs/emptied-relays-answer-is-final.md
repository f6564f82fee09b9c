# An emptied relay's answer was kept as final

**Found by** a model that tested a message's path from outside.

**How it showed.** A read while one holder was down and another wiped, or while all ran on empty folders, spoiled later answers from healthy relays: `export-never-asks-a-returned-relay`, `deletion-is-never-fetched-again`, `read-during-a-wipe-spoils-exports` and `follower-passes-empty-relays`.
A private channel read as empty after every relay had been replaced beside a steward who was not in it (`partial-refill-passes-for-whole`).

**Cause.** Pages, searches for edits, followers and unread marks counted any answer, whatever the store had lost.

**Fix.** `Net::lost_before` says until when a relay has lost data, by its store's date or by what this run has seen. `CopyCheck` goes by it for pages and edits, and `Heard` for followers. Unread marks are kept for one store. [Client policy](../client-policy-in-detail.md#gaps) has the rules.
We did not ask for marks wherever stores are new. Staff believe few marks, and an empty scope has none, so healthy communities would have been incomplete for ever.

**Cost.** One more round trip for an old page, while a relay is down and others have been replaced. A private channel in which nothing was said until every relay had been replaced calls that time lost.

**The second fix.** If the owner refilled relays that ran on empty folders, and they then got their own back, pages that were read in between stayed closed. A fetch that rests on enough replaced stores now stores their dates with its messages (`Cause::Refilled`).
Each read compares those with the stores that the relays have, and the time is a gap again if they differ. Reopening at the moment of the change was rejected: a kill between the two databases' commits would have lost it.

**What is left.** A stock relay that was wiped and refilled in part before a run began passes for whole. It names no store, so its answers are the very ones that it would give had the missing posts never been sent.

**Tests.** `hostile::emptied_pages` and `e2e::gaps::what_was_read_while_the_relays_ran_on_temporary_folders`.

**Since the verdict.** Staff now record a reset before they give a stock relay the log again, and [one verdict](../one-verdict.md) goes by it. What is left is a stock relay that someone else gives the log before any staff have seen it empty.

**Since then** staff [write a reset](../making-tallies.md) before they give a wiped stock relay the start of the log, and a missing id in their tallies shows a loss. What is left is a stock relay that others give the log before any staff see it empty, and a post that no staff had tallied.

**How it ended.** What is left [has no fix](../a-verdict-right-both-ways.md#what-cannot-be-known).

## Whether waiting would do

Read by a model that wrote none of this. Nothing was played. [The earlier objection](../bugs-said-to-have-no-fix-a-third-time.md#those-that-fail) is unanswered, so **"no fix" holds only if a stranger gives the log.** That is the case which the expected failure plays.

In the other two our own client has seen the relays empty, and `replication/resets.rs::marking` still allows the start of the log: for `NotSwitched`, and for `NotPermitted` with every relay in reach.
It could withhold that just while a majority is empty, until a reset is signed. No healthy community would wait, nor one whose relays are wiped in turn. On our relays the same loss already waits for the owner.

The price is that after a wipe of all, the genesis lives only on devices until staff return, and an earlier community must switch its format to go on.

## A member's refill

That argument [failed](../bugs-said-to-have-no-fix-a-third-time.md#those-that-fail), since our own client removed the sign. A member held the start of the log back only while a relay was out of reach.
So she hid the wipe of three relays out of eight, and of relays that were wiped in turn with a private channel that she cannot copy.

| A member gives a wiped stock relay the start of the log | Result |
| --- | --- |
| Never | Both tests pass. But a community whose relays are replaced in turn while no staff are online stops, and its genesis is on no relay, though she had copied every post. Two tests that promise otherwise failed |
| **Only if her refill passes over nothing** | Chosen: `resets::copies_all`. Too few relays are empty or out of reach to have saved a post, and she is in every private channel that has keys |
| Always, and staff leave a second sign that no member copies | Not built. It costs no wait, but takes a new address, a record of which relays have the sign, and a question on every connection |

The price: in a community with a private channel, stock relays that are wiped while no staff are online count as empty until staff return. If most are, sends wait, as on our relays.
The tests are `hostile::emptied_pages::a_members_refill_hides_no_wipe…` and the one after it.

## What is left

| Case | Why |
| --- | --- |
| A stranger or an altered client publishes the start of the log again | No fix. Every later reader gets the answers of a relay that never had the post. `a_relay_that_was_refilled_in_part…` plays it |
| With no staff online, stock relays are wiped in turn, and a member who can copy every channel goes offline before she has. Or neither member of a conversation is online meanwhile | A price, and no proof. The first and third rows above would close it |
| The community has not switched its format | A price too. Its log has no resets, so only a relay that stays empty could tell. Sends would then wait for a switch that cannot be signed without witnesses. `moot format switch` ends it |
