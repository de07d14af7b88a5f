# The time to check a file followed the member's earlier payments

**Found** by a model-made tester. At 798aa2b0, 1,000 rows with strict ids took 0.18 s after 100,000 payments of programs, and 13 s after 8.9 million.

**Cause.** The search asked for keyed payments by amount, which never match a strict id, and the validator decoded a page for each hit.

**Fix.** It asks only for the classes that a row is compared with, and the validator skips the kinds of term that a part of its index lacks. Some growth remains: [the measurement](../one-payment-check.md#cost).

**Test:** `tests::own_log::check_search` checks the answers of the new queries. No test asserts the time.
