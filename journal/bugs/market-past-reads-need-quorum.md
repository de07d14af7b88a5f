# The feed of a past period needed a quorum

**Found** by a model-made tester at 798aa2b0. During an outage, `/v1/feed` with a past `to_time` got 503.

**Cause.** The route confirmed the latest height before it resolved the period.

**Fix.** It confirms only if the period is not final. A page of grants with a cursor no longer confirms either, nor does `/v1/token` with a `min_height` that the key cache has reached.

**Test:** `feed_of_a_past_period_needs_no_quorum`, `token_with_a_daily_limit_is_read_without_a_quorum_at_min_height_0`.
