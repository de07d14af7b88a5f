# A validator with a fast clock counted as a voter

**Found by** a model-made test of the validator at 9e58f39.

**Symptom.** With one clock 60 s ahead, `quorum_margin` was 1. Stopping or removing another validator then halted the ledger.

**Cause.** The health report took a fast clock for harmless, but rule O3 makes such a validator refuse every batch as too old.

**Fix.** A clock that is over 2 s off in either direction makes `can_vote` false. That was too strict for a fast clock, and [was corrected](keys2-fast-clock-false-no-quorum.md).

**Test.** `wrong_clock_is_attributed_to_its_validator_by_itself_and_by_its_peers`.
