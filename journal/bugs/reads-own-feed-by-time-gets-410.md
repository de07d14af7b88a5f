# A member's pruned feed could not be read from a time

**Found** by a model-made tester at 798aa2b0. `from_time` in pruned history got 410, although the own validator had the transfers.

**Cause.** `/v1/heights` needs the pruned certificates.

**Fix.** The client then finds the bound in the feed's hash chain, whose links have timestamps. A time before the first link of a ledger that 0.1.0 launched still gets 410, because the chain omits those heights.

**Test:** `pruned_feed_is_read_by_time_and_a_filter_hides_no_pruned_match`.
