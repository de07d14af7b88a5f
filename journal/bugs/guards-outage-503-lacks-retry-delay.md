# During an outage, a 503 had no retry delay

Found by a model-made tester.

**Symptom.** Reads and grants got `not_ready` without `retry_after_ms` or `Retry-After`.

**Cause.** Each place that made a 503 had to add the delay.

**Fix.** `Problem::new` gives every 503 one.

**Test.** `every_503_has_a_retry_delay`.
