# `transfer --key` skipped its check after an expired attempt

**Found** by a model-made test of payment files at 9e58f39. An attempt expired, a file paid the invoice, and the repeated command paid it
again.

**Cause.** The cached expired attempt counted as the key's record, as in [the case of release 1](files-upgraded-ledger-skips-check.md).

**Fix.** The command resolves the look-up. After an expired attempt the resemblance stands, and an unresolved one gives `unknown`.

**Test:** `payments::expired_key_is_checked_against_the_payments_since`.
