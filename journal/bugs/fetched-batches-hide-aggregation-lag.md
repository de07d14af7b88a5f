# A validator that had fetched its batches reported too small an aggregation lag

**Found by** a model-made tester, who wiped a validator every 8 s while the aggregate stood for over 2 minutes. Validators reported lags of 0 and 40 s.

**Cause.** The reported lag used a batch's timestamp only if that batch was stored before the start. The age of a fetched one counted from its arrival.

**Fix.** The status and the metric use the timestamp of the first batch outside the aggregate, however that batch arrived.

**Unchanged.** The throttle of rule A8 still counts only the time for which its process has run, because an outage shows no shortage of capacity. So ordering is not slowed while most validators restart every 30 s.

**Test.** `lag_includes_the_time_before_a_validator_fetched_the_batch`.
