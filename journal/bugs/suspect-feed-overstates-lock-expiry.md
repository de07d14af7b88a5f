# A feed overstated a lock's expiry after a time repair

**Found by** a model-made tester. `expires_at` in the feed was a day later than the lock's end.

**Cause.** A feed entry formatted the raw timestamp.

**Fix.** Every view of a grant needs the clock of its height.

**Test.** `time_repair_keeps_a_grants_expiry_and_key_and_moves_a_daily_total`.
