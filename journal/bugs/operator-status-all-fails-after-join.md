# `status --all` failed until a new member's validator had started

**Found by** a model-made test of the operator's tools at 9e58f39.

**Symptom.** After `--add-member`, it exited with 2 for every member.

**Cause.** It required a URL for every validator, although a profile lists only those of genesis.

**Fix.** A later validator without a published URL gets a line that says so, and counts as not ready.

**Test.** `status_of_all_validators_lists_a_new_one_without_a_url`.
