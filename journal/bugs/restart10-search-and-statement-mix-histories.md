# A search or statement joined pages from before and after a restart

**Found** by a model-made test of restarts. `feed --reference` waited on its pipe across a restart that discarded its heights, and exited with 0 after 1,000 discarded and 4,000 new transfers.

**Cause.** The later pages of a fixed range carry no certificate, so the command never learned of the restart.

**Fix.** `PageReader` refreshes the epochs after a page without a new certificate, unless it did so in the last 500 ms, or 5 s if most validators were down. A listing that verifies no header is checked against the profile's stored height.

**Cost.** Up to two refreshes a second during a listing, and one each 2 s for a follower of an idle ledger. With two of four validators silent, a follower printed a payment up to 3.5 s late, against under 1 s before.

**Limit.** A gateway does not use `PageReader`. It relies on its own check, which ends the process after such a restart.

**Test:** `blocked_search_and_statement_fail_after_a_restart_that_discards_their_heights`.
