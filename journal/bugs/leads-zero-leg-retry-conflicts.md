# `transfer` called a gateway's paid key "used for other operations"

Found by a model-made tester.

**Symptom.** The gateway had paid a trade with a linked fee of 0.

**Cause.** Only the gateway removed legs of 0, so the content digests differed.

**Fix.** `transfer` removes them with the same code, and like the gateway recognizes a key that was saved with them. In a file, a row of 0 is still `invalid`.

**Test.** `rerun_returns_the_saved_result_after_its_grant_has_changed_or_with_a_leg_of_zero`.
