# Scheduled archiving gave a wiped validator a discarded seal

**Found** by a model-made test of the operator's tools at 6685c0e. A validator on an empty `data_dir` exited with 2 in 5 of 9 starts, because its `archive_dir` held a seal that a restart had discarded.

**Cause.** A reader of archives appends their seals to the chain that it is given, and the scheduled run passed the validator's own.

**Fix.** The export and the pruning each get a copy.

**Test:** `scheduled_archiving_adds_no_seal_to_the_chain_of_the_validator`.
