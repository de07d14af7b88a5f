# A read with a revoked key failed only at its timeout

Found by a model-made user trial before 9e58f39.

**Symptom.** The command retried for its whole `--timeout`.

**Cause.** The client gave up only once every validator had refused it, so one that was down kept it waiting.

**Fix.** The epoch chain proves that the key is retired, so the first refusal ends the call.

**Test.** `read_with_a_revoked_key_fails_at_once_while_a_validator_is_down`.
