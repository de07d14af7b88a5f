# Commands failed without a cause while a restarted ledger waited

**Found by** a test that failed now and then, and by model-made scripts of two earlier bugs, at 8d311ee.

**Symptom.** A validator can vote before it serves `/v1/epochs`. In that interval, `change members` printed discarded keys. During the whole wait of rule D5, a payment from a host that had not cached its key's epoch failed at once, whatever its `--timeout`. Any other payment timed out with "Connection refused" or "the validator is starting". `change apply` mentioned the wait only to a member without a voting record. A validator that held a discarded seal but no history was told to propose a restart, which would have been after height 0.

**Cause.** The client took the 503 for an unreachable validator.

**Fix.** A refresh of the epochs repeats such a query within its 2 s, and a paying command waits for its key up to its `--timeout`. The commands, the 503, `status` and `change apply` give the same next step.

**Cost.** While the ledger waits, a command takes 2 s longer to start, as it does with paused validators.

**Not changed.** The ledger still waits for a validator that holds only a discarded seal. That seal may be a revocation, so resuming without consent breaks rule D3. Nor can that validator propose the seal's height: it cannot know that anybody has the state (rule D1).

**Test.** `commands_explain_the_wait_for_an_absent_validator_and_outlast_it`.
