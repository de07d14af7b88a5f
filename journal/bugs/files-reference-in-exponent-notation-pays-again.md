# A reference was paid again after exponent notation had rounded it

**Found** by a model-made test of payment files at 8d311ee, and reproduced on the mock ledger. `123457000000` was paid after `123456789012`.

**Cause.** `1.23457E+11` is refused, but formatting that column as a number gives an integer that counted as exact.

**Fix.** Such an integer is refused if a payment with its payee and amount has a reference that rounds to it. The other order is still paid, because it has the form of a
series that starts at `202701000000`.

**Test:** `resemblance::reference_that_was_rounded_by_exponent_notation_is_refused`. `original_of_a_paid_rounded_reference_is_refused` is a known failure.
