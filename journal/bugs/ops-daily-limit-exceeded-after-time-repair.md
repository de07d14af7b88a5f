# A gateway exceeded a daily limit after a time repair

**Found by** a model-made tester. A token spent its limit twice on one real day.

**Cause.** The key cache assigned a call to a day when it read it, and a repair changes the day of future timestamps.

**Fix.** When the clock changes, the cache assigns the days of its records again and recomputes the totals. It needs no history from the validators.

**Test.** `time_repair_keeps_a_grants_expiry_and_key_and_moves_a_daily_total`.
