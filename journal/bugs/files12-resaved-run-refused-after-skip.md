# A run that had skipped a row was refused after a spreadsheet saved its file

**Found** by a model-made test of 2f31788, which caused it. The id `000015` had become `15`.

**Cause.** The marker of a counted row had the id's exact text, so the row counted as a second invoice for that payment.

**Fix.** The marker omits the leading zeros of an integer, as the comparison of ids does.

**Open.** The marker of a reference still has its notation, so `09.01.2027` is refused after `2027-01-09` was counted for a payment without a reference. Which dates are one is decided for a pair, and a marker has only one of them. No fix was built.

**Tests:** `counted_id_is_skipped_without_its_leading_zeros`, and the known failure `counted_date_is_skipped_in_another_notation`.
