# `history verify` accepted a key that paid twice

Found by a model-made test of reads at 9e58f39.

**Symptom.** Two requests paid under one idempotency key, and the command exited with 0.

**Cause.** It applied only the validators' rule, which covers 10 s above `checked_height`.

**Fix.** It writes every caller's key and request id that took effect to 128 temporary files, sorts each, and names the first repeat. A first version
also covered the lane `rows`, and failed on a released fixture: those keys derive from contents, and repeat for an intended second payment.

**Cost and limits.** 46 temporary bytes for each key and request. One member's repeat would fail every later audit, so `--allow-repeated-keys` counts
them instead.

**Test.** `search_finds_a_number_that_was_sent_as_text_and_an_audit_finds_a_key_that_paid_twice`.

**Known failures.** `mirror_detects_a_key_that_paid_twice` and `audit_finds_a_row_key_that_paid_twice`.
