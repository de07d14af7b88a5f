# A member that joined later could not generate its key for a restart

**Found by** a model-made test of the operator's procedures at 8d311ee.

**Symptom.** On a host without cached epochs, `rotate-key --key validator --by-quorum` failed with "validators are unreachable" while the ledger was halted.

**Cause.** A key's proof of possession covers the member's name, which only the epoch chain has.

**Fix.** For a validator key that a quorum installs, the proof may cover the member's index instead. The command uses that if it cannot learn the member's epoch, and writes a file that only `--replace-key` accepts.

**Test.** `later_member_generates_its_key_for_a_restart_without_cached_epochs`.
