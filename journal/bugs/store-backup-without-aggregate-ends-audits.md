# A backup without an aggregate passed

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** A ledger that restarted from it never aggregated again.

**Cause.** A damaged aggregate read as absent, and the inspection required neither it nor the proofs.

**Fix.** `create` and `verify` name the heights that neither covers. `restore` does so unless the validator can prove them again.

**Test.** `backup_without_an_aggregate_or_its_proofs_is_defective`.
