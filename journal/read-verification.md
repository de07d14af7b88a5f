# What a read falls back to

A tester showed that one 410 from the own validator replaced a feed's proof by that validator's JSON. The rule is now that no single server's refusal lowers what an answer needs.

## The feed after a 410

| Option | Result |
| --- | --- |
| Fall back to the own validator once f + 1 have refused the proof | Rejected by reading. On any pruned ledger the others refuse truthfully, so the own validator could still forge the page, and that page runs on to the latest height |
| Fail over through all validators in turn | Rejected by reading. Where all have pruned, 400 calls in a row exceed a gateway's 10 s |
| Ask the member's validator, then 2f + 1 at once, and else take equal JSON from f + 1 | Chosen |

**Cost.** Heights in the first minute after pruned history that only the own validator keeps, and whose proof it lacks, are now refused. `--validator` still reads them.
A read of pruned history makes one more round of calls. Neither was measured.

## Pages that end differently

A page ends at a limit on work, which depends on whether the validator has the own log. A fixed number of heights would make all pages equal, but either tiny or unbounded in work.
So the client accepts a common prefix. It prefers equal pages for 2 s, because a faulty validator that answers first could otherwise cut every page to one entry.

## What still has no proof

A search now takes only the heights of its matches from the own validator, and reads those heights from the proved feed. So that validator cannot show a payment that was never made.
It costs one call for each height with a match, and a page ends after 100 such heights.

A statement, the past balance of one account, and the completeness of a search have no proof. Two ways to stop trusting the own validator for them were rejected:

- **Always ask f + 1.** With 400 validators, each page would be computed 267 times, and after pruning only the own validator has the answer to a search.
- **Derive them from the proved feed.** That shows every omission, but reads the member's whole feed for the period instead of an index, and a statement also needs a proved balance at one end, which for a past height is the table of all accounts.

**First decision.** One of up to four other validators had to give the same page. The own validator's answer stood alone if they were down, suspended, busy or had pruned it, so their refusal lowered the verification. [That was a bug](bugs/known-k13-own-validator-alters-unproved-reads.md).

**Decision.** Both rejected ways are now the fallbacks, in this order:

1. f others confirm the page, and at most three. They are asked at once, and three more may replace those that fail. With up to 12 validators, that is f + 1 in all. Beyond, one contradiction ends this step.
2. The page is derived from proofs. A search scans the proved feed for a quarter of the timeout, and returns what it has found. A statement needs no table of accounts after all: it subtracts the feed's later payments from the account's certified balance, and caches the balances at its start, cursor and end.
3. f + 1 validators agree. Otherwise the read is refused.

A part of the page counts as confirmed only if it has an entry, or [a faulty witness could shorten every page](bugs/late-witness-shortens-pruned-search-for-ever.md). A witness that fails to confirm [is asked last](bugs/late-silent-witness-delays-every-page.md), and so is a suspended one.

**Cost.** From 10 validators on, four compute each page instead of two. A search of pruned heights downloads the member's feed of those heights. The feed of pruned heights from version 0.1.0 is refused without `--validator`, since nothing proves it.
The checks of earlier payments still accept the own log of those heights. A refusal there would be permanent, and would lead users to `--ignore-pruned-keys`, which sees no such payment at all.

**Open.** From 13 validators on, the own one and three witnesses are within f. Only a proof for every page closes that, and a member's month-end statements would then read its whole feed once for each account.
A chain for each account would make that cheap, and needs a new header. `own_validator_and_three_witnesses_of_thirteen_change_no_past_balance` shows it.
