# `transfer --skip-paid` for a counted invoice took the next invoice's payment

**Found** by a model-made test of the fixes after 6685c0e. Two equal payments had no reference. After two commands had skipped `INV-1`, `INV-2` was refused or paid again.

**Cause.** The second command paired with the uncounted payment, and hid it from every other `transfer`.

**Tried and undone.** The index recorded which payment was first counted for an invoice, and a `transfer` that skipped that invoice again returned this payment. That [left a recurring payment unpaid](files12-recurring-transfer-skipped-forever.md), which is as bad and needs only plain use.

**Open.** A command with the same reference and another key is either a retry or the next payment, and the two look alike. For the same reason a keyless retry pays if a keyed one has skipped the only such payment.

**Tests:** the known failures `transfer_for_a_counted_invoice_leaves_the_other_payment` and `keyless_retry_returns_the_payment_that_a_keyed_one_has_skipped`.
