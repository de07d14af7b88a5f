# A validator gave up proving when it started again in its process

**Found by** `aggregation::every_validator_serves_a_valid_bundle_across_restarts`, whose ledger stalled without a prover.

**Cause.** The memory that a duty needs was estimated as twice the process's resident memory. That includes what the allocator retains from earlier proofs, as after a key rotation, and other validators in a test's process.

**Fix.** The estimate follows from the number of accounts at genesis.
