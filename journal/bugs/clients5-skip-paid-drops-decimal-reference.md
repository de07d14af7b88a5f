# `--skip-paid` took `2027.020` for `2027.002`

**Found** by a model-made test of payment files at 8d311ee.

**Cause.** Values were compared by their spelling, which omits the leading zeros of a fraction.

**Fix.** Two references that are different numbers only refuse a row.

**Test:** `resemblance::references_that_share_a_part_of_their_value_are_not_skipped`.
