# The cost of a vote

## Problem

A voter spends about 9 ms of CPU on a batch, and BLS was the suspect. The leader also aggregated votes on its replica thread.

## Result

`RAYON_NUM_THREADS=1 cargo run --release -p silverbrook-types --example measure_votes`, with 400 validators on a busy AMD EPYC. These are the minima of
three alternating runs; medians were up to 50% higher. The old column is the old algorithm on the same library calls.

| ms | Old | New | Change |
| --- | --- | --- | --- |
| Sign | | 0.14 | None |
| Verify a certificate of 267 | 1.09 | 0.93 | Subtracting 133 keys from a cached total gains 0.09, and one Miller loop for both sides the rest |
| Collect 267 valid votes | 1.23 | 1.10 | The same, and now on a worker |
| With 1 invalid | 21.8 | 10.6 | Bisection that gets the second half's pairing value by division |
| With 133 invalid | 398 | 260 | The same. The halves run in parallel |

The guess was mostly wrong. A voter signs twice and verifies twice for each batch, which was 2.5 ms of the 9, and is now 2.1. The two pairings alone take 0.73 ms,
so a certificate is within 28% of its floor. Signatures were already uncompressed, and only sums get a subgroup check until one fails it.
At a low rate the early vote saves more: a whole round for each batch.

## Not done

- One final exponentiation for a QC and a finality certificate. They arrive at different times, and both are on the critical path.
- Signing on a worker. It would save the replica thread 0.3 ms a batch, and add two hand-overs to the critical path.
- A Chaum-Pedersen proof with each vote, which would identify an invalid one without a pairing. Every voter would pay for it always, and the search is rare.
