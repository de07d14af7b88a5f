# References that shared the fingerprint of a month made a check quadratic

**Found** by a model-made test of payment files, as a regression of [the fix for abbreviated months](files8-abbreviated-month-paid-twice.md). 800 references of one word and a year
to one payee took 92 s after 800 paid ones, if the words had the same first three letters.

**Cause.** Each row was compared with each payment that had those letters and that year.

**Fix.** The payments with such a fingerprint are grouped by amount and by each prefix of their word. A row is compared only with its own abbreviations or full forms. The stored fingerprints are unchanged.

**Open.** [Timestamps with one minute, payee and amount](files8-same-minute-references-stall-runs.md) are still compared pairwise. No further attempt was made.

**Test:** `recurring::words_with_a_common_prefix_and_year_are_checked_in_linear_time`. Without the fix, its second run of 484 rows took 27 s.
