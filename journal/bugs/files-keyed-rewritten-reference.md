# A row with the rewritten reference of a keyed payment was paid

**Found** by a model-made test of payment files at 9e58f39. `46419` was paid after a key had paid `2027-02-01`, and `4711.00` after the same
text.

**Cause.** A program's text was indexed as stable, and two stable references are not compared by amount.

**Fix.** It keeps its real class. A reference is also compared by the number or date that a spreadsheet reads in it.

**Test:** `retries::keyed_payment_refuses_a_row_with_its_rewritten_reference`.
