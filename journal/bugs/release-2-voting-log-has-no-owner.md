# A voting log of release 2 names no validator

Found by a model-made review of [the repair of copied logs](store-foreign-voting-record-forks.md). It is a limit, and [the guarantees](../../docs/concepts/guarantees.md#assumptions) state it.

**Symptom.** A validator that is seeded with a copy of another's `data_dir`, last written by release 2, votes from that record.

| Attempt | Result |
| --- | --- |
| Identify the owner by its signatures | The log holds none of its own: only rounds, batches, headers, and certificates that every validator stores alike. Stored proofs are signed by their provers |
| Check the signers of its highest QC | Rule S5 does that for peers' certificates. It exposes a copy that lags the validator's certified votes, and no other |
| Treat every such log as lost | All validators have one at the upgrade, so the ledger would halt until a restart |
| Wait for the reports of all validators, as a restart does | The upgrade would halt the ledger while one of 400 is down |

**Why no check can tell.** Two followers that receive the same messages write the same record. So a follower's log is one that this validator would have written had it
received those messages and then crashed, and in that case it has to vote. Such a copy is therefore a rollback, and counts against `f` in the same way.
