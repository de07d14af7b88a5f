# A member that joined a pruned ledger got 410 for a search without a match

**Found by** a model-made tester, on real processes.

**Symptom.** `GET /v1/feed?reference=...` of the new member answered `history_pruned`, although the member had not existed at those heights.

**Cause.** Every pruned height without a page of the own log counted as a gap, and only the member's own validator has any page.

**Fix.** The epoch chain gives the height of the admission. Every validator starts the feed and the search of payments after it, and backups, `prune` and `refill` need no earlier page. A statement without a start still gets 410 as CSV, as that of any member does.

**Test.** `search_of_a_member_that_joined_after_the_pruned_heights_is_complete`.
