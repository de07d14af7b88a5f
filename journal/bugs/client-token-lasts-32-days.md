# A member's token could last almost 32 days

Found by a model-made test of the client library at 9e58f39.

**Symptom.** A token of 31 days and 23 hours was accepted.

**Cause.** The lifetime was rounded down to days.

**Fix.** The tolerance is one minute.

**Test.** `token_is_valid_only_for_its_audience_and_until_its_expiry`.
