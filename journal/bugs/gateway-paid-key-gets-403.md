# A paid key got 403 after its token was restricted

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** A name became read-only, or got `--accounts`, and the retry of its paid key got `forbidden`, which means unpaid.

**Cause.** The check of the route ran before any look-up. Separately, the look-up of a key without an owner demanded the debited accounts, even for a
call that named the very same transfers.

**Fix.** Every token reaches the three submission routes. One function looks the key up and only then refuses. On that path a read-only token sees
only its own name's use of a key.

**Test.** `restricted_token_gets_no_403_for_a_key_that_is_or_may_be_paid`.
