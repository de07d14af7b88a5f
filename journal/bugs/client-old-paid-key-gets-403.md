# A key past its retention got 403 instead of 410

**Found by.** A model-made test of the clients at 9e58f39.

**Symptom.** A key that was paid 31 days earlier got `limit_exceeded` under a lowered limit.

**Cause.** The look-up before a refusal accepted only a record or a pending call.

**Fix.** It now lists the two states that allow a refusal, unused and expired. A key that cannot be checked gets 410, and one with another body 409.

**Test.** `restricted_token_gets_no_403_for_a_key_that_is_or_may_be_paid`.
