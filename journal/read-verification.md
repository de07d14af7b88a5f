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

**Decision.** One other validator must give the same page, or a part of it, which is then the result. Up to four are asked in turn. If none confirms the page and one contradicts it, f + 1 decide.
So the own validator cannot change a read alone, and faulty others can force the expensive case only if all four are faulty. The cost is a second computation of each page, after the first, and up to half of the timeout if the others are silent. It was not measured.

A part is the result only if more witnesses give a page than have pruned it, or [a faulty one could shorten every page](bugs/late-witness-shortens-pruned-search-for-ever.md). A witness that fails to confirm [is asked last](bugs/late-silent-witness-delays-every-page.md).

The own validator's answer still stands if those four are down or half of them have pruned it, and a second faulty validator can confirm a false one. A caller that needs the proof can have it today: `feed --account` and `--reference-prefix` filter the proved feed, and `balance --proof` checks a past balance against the state root.
