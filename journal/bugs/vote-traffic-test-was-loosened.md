# The test of vote traffic was loosened

A model-made review found that the limit of 8 votes and certificates per batch and validator was no longer tested at 100 validators. Its replacement allowed 1,800 messages there instead of 800.

**Cause.** [Site collectors](../site-collectors.md) start at 32 validators. Each vote goes to two of them, and each of them sends every certificate to its part, so that one faulty collector delays nobody. Simulated, for each batch:

| Validators | Votes | Certificates | Sums | All |
| --- | --- | --- | --- | --- |
| 100 | 377 | 505 | 275 | 1,156 |
| 200 | 788 | 909 | 323 | 2,019 |

The original scenario, which includes the first seconds of a ledger, has 1,453 at 100.

**Open.** The replacement is not as strict, and the product misses the original limit. One collector for each part would meet it, but each faulty collector would then cost its site a repeat after 250 ms, so that was not built.
The traffic still grows linearly: all-to-all voting would take 19,800 messages at 100 validators.

**Tests.** `votes_and_certificates_per_batch_are_at_most_eight_per_validator_among_100` is the original, marked as a known failure. The replacement's constant for sums is now 400 instead of 800.
