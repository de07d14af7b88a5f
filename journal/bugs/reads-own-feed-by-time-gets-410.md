# A member's pruned feed could not be read from a time

**Found** by a model-made tester at 798aa2b0. `from_time` in pruned history got 410, although the own validator had the transfers.

**Cause.** `/v1/heights` needs the pruned certificates.

**Fix.** The client then finds the bound in the feed's hash chain, whose links have timestamps. The chain omits the heights of 0.1.0, so among those it makes a binary search in the unproved feed.

**Tests:** `pruned_feed_is_read_by_time_and_a_filter_hides_no_pruned_match` and `own_feed_is_read_from_and_to_a_pruned_time_of_release_1`.
