# A refill from an archive of discarded heights stopped the validator

**Found by** a model-made tester, by reading. The test below reproduced it.

**Symptom.** A validator that had been offline across a restart of the ledger exited when it learned of that restart, and told its operator to move `data_dir` aside, with the only own log.

**Cause.** The refill had written pages above the validator's history. Rule D7 took them for transfers that only this directory might hold.

**Fix.** If only the own log and its index reach above the restart, the validator moves those files to `discarded-*`, and continues.

**Test.** `pages_that_a_refill_took_from_discarded_heights_are_moved_when_the_restart_arrives`.
