# A validator voted from another validator's record

Found by a model-made test of storage at 9e58f39.

**Symptom.** Two wiped validators were seeded with a copy of a third's `data_dir`. They voted at once, and one height was saved twice.

**Cause.** Neither the voting log nor the restart approval named its validator.

**Fix.** `init` and each start write the identity key into the log. A log with a key that this validator has never had yields no safety record, and
the history is kept. An approval with another index is ignored.

**Cost.** A log that release 2 wrote last has no owner, and belongs to the first validator that starts with it.

**Test.** `voting_log_of_another_validator_counts_as_lost`, `repeated_or_copied_approval_gives_no_second_empty_record_while_no_peer_runs`.
