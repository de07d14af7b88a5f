# `--skip-paid` took one invoice of a day for another

**Found** by a model-made test of payment files at 8d311ee. `2027-01-09-003` counted as paid after `2027-01-09-001`, and `2027.10` after `2027.1`.

**Cause.** Two references counted as one if a spreadsheet may store both as one value, and the value of a date omitted whatever followed it.

**Fix.** A rewritten reference counts as paid only if both texts are that whole value, in two notations. Any other common value only refuses a row.
Dates in one notation with further numbers form a series, whose members are different payments. The stored fingerprints are unchanged.
The cost: `--skip-paid` refuses `2027.1` after `2027.10`, or a time of day in another notation, even if a spreadsheet did rewrite it.

**Test:** `resemblance::references_that_share_a_part_of_their_value_are_not_skipped`.
