# A backup under load lacked its last proofs

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** About one backup in eight passed `verify` and then halted the ledger that restarted from it.

**Cause.** The proofs were listed before the history, and nothing compared the two.

**Fix.** The backup fixes its last height first, and then lists the proofs. A missing proof is a defect. Such backups already exist, so a validator also proves a finalized height again if no peer supplies its proof. Restoring a lower height instead would have dropped saved transfers.

**Cost.** A validator checks a proof's signature before it serves it to a lagging replica, because a replacement may be signed with a later key.

**Test.** `backup_of_a_validator_that_finalizes_meanwhile_has_every_proof`, `backup_without_any_proof_restarts_a_ledger_that_pays_and_audits`.
