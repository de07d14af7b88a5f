# A refused `change approve` stopped its validator from voting

Found by a model-made test of the operator's commands at 9e58f39.

**Symptom.** Two members mistyped `--admin-key`. No approval existed, but their validators never voted again, and `status` did not say why.

**Cause.** The approval was recorded before the key was read and the output was opened.

**Fix.** The command signs in memory, checks the key, opens the output and writes the list beside the keys first. One rename then records the
approval. `status` names a recorded approval.

**Test.** `only_a_successful_approval_on_the_validators_own_files_ends_its_voting`.
