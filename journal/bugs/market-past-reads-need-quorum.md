# The feed of a past period needed a quorum

**Found** by a model-made tester at 798aa2b0. During an outage, `/v1/feed` with a past `to_time` got 503.

**Cause.** The route confirmed the latest height before it resolved the period.

**Fix.** It confirms only if the period is not final. A page of grants with a cursor no longer confirms either.

**Test:** `feed_of_a_past_period_needs_no_quorum`.
