# A recovered validator recovered again after a missed seal

Found by a model-made test of recorded calls under faults at 9e58f39.

**Symptom.** A validator reported `active` after a lost disk, was stopped, and missed a key rotation. It came back as `recovering`, so one more lost
disk halted the ledger.

**Cause.** Rule S6 counts a record as complete only once a later QC adds a batch. An idle ledger ordered none, and the status did not show it.

**Fix.** The validator asks for empty batches, and reports `recovering`, until its record is complete. It stores the record at that moment.

**Cost.** A recovery on an idle ledger takes one more empty batch.

**Test.** `validator_that_has_recovered_on_an_idle_ledger_stays_intact_across_a_missed_seal`.
