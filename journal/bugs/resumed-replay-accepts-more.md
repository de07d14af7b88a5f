# A resumed `history verify` accepted what a whole run rejects

**Found by** a model-made reading of `--state-dir` at 99f96313, and reproduced with the command.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The keys of an ended epoch certified the next height | The epoch chain came only from the new archives | The checkpoint holds its seals |
| A run reported a height that no archive reached, as after a restart that discards it | Nothing linked the archives to the checkpoint | The run fails with exit code 2 |
| A second run passed an overlapping archive on which the first had failed | The checkpoint was above that archive | No checkpoint is saved until such an archive is read |

**Tests.** The three of `storage/resumed_replay.rs`.
