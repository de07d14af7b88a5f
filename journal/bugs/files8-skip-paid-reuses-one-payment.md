# `--skip-paid` counted one payment for a new invoice in every run

**Found** by a model-made test of payment files at 6685c0e. One payment without a reference stood for the fees of January, February and March.

**Cause.** Rows competed for a payment only within one file.

**Fix.** The index records that a payment was counted for a reference or id that it lacks, and which value that was. It then refuses a row with another value.
A further test found that this refused a second invoice although an equal payment was uncounted, and that `transfer` ignored the record. A pair now prefers an uncounted payment, and both commands check it.

**Open.** Another host lacks that record. A run that skips every row sends no request, and a request needs an operation, which statements would show.

**Test:** `skips::one_payment_is_skipped_for_one_invoice`, `each_uncounted_payment_is_skipped_for_one_invoice` and `payment_that_a_run_has_skipped_is_not_skipped_for_a_transfer_or_an_id`.
`one_payment_is_skipped_for_one_invoice_on_two_hosts` is a known failure.
