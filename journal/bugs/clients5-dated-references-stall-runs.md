# References of one day made the comparison quadratic

**Found** by a model-made test of payment files at 8d311ee. After 60,000 payments such as `2027-01-09-000001`, a gateway answered 503 to 1,024 further ones.

**Cause.** All share the fingerprint of their date, and each row was compared with each of them.

**Fix.** The rows of a [series](clients5-skip-paid-drops-dated-reference.md) share one query, which omits that series. So the day's payments are read once.

**Test:** `similarity::tests::queries_of_a_dated_reference_omit_its_series`.
