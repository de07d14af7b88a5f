# One faulty witness denied the history that only the own validator keeps

Found by a model-made tester. Two validators had pruned, and the fourth contradicted a page and then fell silent. `statement --from-height 1` failed after its timeout.

**Cause.** A contradiction led to a vote, which waited for the silent validator.

**Fix.** [An unconfirmed page is first derived from the proved feed](known-k13-own-validator-alters-unproved-reads.md), which needs no other validator.

**Test.** `faulty_witness_does_not_shorten_a_page_that_the_others_have_pruned_or_do_not_serve`, in its case with a witness that contradicts.
