# A long pause multiplied the leader timeout

**Found by** a model-made test with recorded faults at 9e58f39.

**Symptom.** After half of the validators had been paused for 120 s, finality took 10 s to resume.

**Cause.** The pause counted as aggregation lag. Rule A8 then asked for 3 s between batches, and `T` is at least four such intervals.

**Fix.** The throttle counts lag beyond 30 s only while the process runs. Hedging and the metric still use the whole lag.

**Test.** `lag_slows_ordering_only_for_the_time_that_the_process_ran`.
