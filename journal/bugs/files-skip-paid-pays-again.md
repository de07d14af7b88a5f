# `--skip-paid` took a truncated search for absence

**Found** by a model-made test of payment files at 9e58f39. Three of ten paid rows had lost their references, and were paid again.

**Cause.** A query read three more results than it had rows. Other rows took those through other queries.

**Fix.** A query is read further while one of its rows has neither a pair nor a conflict. Pairing also depended on the order of the rows in
other ways: related references now pair before bare amounts, and a payment that two rows can equally claim refuses the file (`pairing.rs`).

**Test:** `retries::skip_paid_reaches_one_verdict_in_every_row_order`, and the step `pay_invoice_series` of the model.
