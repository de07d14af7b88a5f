# A counted invoice takes a second payment once its row has an id

**Found** by a model-made test of `--skip-paid` at 99ebcca. Two equal payments had no reference, and one was counted for `INV-1`. A file with `INV-1` and `INV-2`, now with ids, was refused.

**Cause.** A row with an id is looked up by that id alone, so `INV-1` seemed uncounted, and took the uncounted payment.

**Open.** No fix was built. Looking up the reference too would merge two rows that share a reference and differ in their ids. The marker would have to say whether its row had an id.

**Test:** the known failure `counted_invoice_that_gains_an_id_leaves_the_other_payment`.
