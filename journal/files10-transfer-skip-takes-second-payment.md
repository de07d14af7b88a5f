# `transfer --skip-paid` for a counted invoice took the next invoice's payment

**Found** by a model-made test of the fixes after 6685c0e. Two equal payments had no reference. After two commands had skipped `INV-1`, `INV-2` was refused or paid again.

**Cause.** The second command paired with the uncounted payment, and hid it from every other `transfer`.

**Fix.** The index records which payment was first counted for an invoice. A `transfer` that skips that invoice again returns this payment.

**Limit.** If `transfer` has reported every equal payment without a reference, a `transfer` under another key is still a new payment, as `resemblance::transfer_that_was_skipped_is_skipped_again` requires.

**Test:** `skips::transfer_for_a_counted_invoice_leaves_the_other_payment`.
