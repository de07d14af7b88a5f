# A failed `change apply` used up the empty voting record

Found by a model-made test of storage at 9e58f39.

**Symptom.** One write failed with a full disk. The repeat passed but wrote no record, and the ledger stayed halted.

**Cause.** The approval was marked as installed before the record was written.

**Fix.** The record is written first. A starting validator runs the same step before it votes, so no repeat overwrites a vote.

**Test.** `approver_gets_exactly_one_empty_record_whichever_write_fails`.
