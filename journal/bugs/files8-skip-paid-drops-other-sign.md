# `--skip-paid` took `aFRR- 2027-01` for the paid `aFRR+ 2027-01`

**Found** by a model-made test of payment files at 6685c0e. Likewise `Band 1.5 MW` for `Band 1.05 MW`, and `Lot171` for `Lot 17-1`, each with an equal payee and amount.

**Cause.** An equal spelling sufficed for a skip, but it omits signs and the leading zeros of a fraction. So did equal digits, if one reference had no separator.

**Fix.** Another sign, another decimal value within the text, or joined numbers only refuse the row. The cost: `--skip-paid` refuses `INV20270153` after `INV-2027-0153` too.

**Test:** `skips::reference_with_another_sign_or_number_is_not_skipped`.
