# A restart was approved away from its validator

Found by a model-made test of epochs and restarts at 9e58f39.

**Symptom.** With a copy of `node.toml` beside the admin key, `approve` passed while the validator ran at a greater height.

**Cause.** A missing `data_dir` counted as a lost disk, and nothing tied the command to the validator.

**Fix.** `approve` needs the validator key of the member whose admin key signs, and refuses if that validator's address answers.

**Cost.** A member that has lost its validator key cannot approve a restart. A data volume that is not mounted still looks like a lost disk.

**Test.** `only_a_successful_approval_on_the_validators_own_files_ends_its_voting`.
