# `audit --follow` called an honest validator a liar

Found by a model-made test of reads at 9e58f39.

**Symptom.** A validator that was behind was reported for a false header, also for one that another validator had sent.

**Cause.** A short page was read from its end, and the report named the bundle's URL.

**Fix.** A short page is a missing header, which only warns. A violation names the URLs that served its headers.

**Test.** `validator_that_is_behind_is_blamed_neither_for_a_short_page_nor_for_a_false_one`.
