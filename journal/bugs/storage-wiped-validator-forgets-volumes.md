# A wiped validator took an absent volume for a new directory

**Found by** a model-made tester, by reading. The test below reproduced it.

**Symptom.** After the loss of `data_dir`, `backup create` and `history export` wrote to the mount point of an absent volume, and exited with 0.

**Cause.** The record of used directories was only in `data_dir` and its backups.

**Fix.** The commands keep a copy beside `node.toml`, and merge both. They ignore a configuration directory that they may not write, where the record is still lost with `data_dir`.

**Test.** `wiped_validator_still_stops_at_a_volume_that_is_no_longer_mounted`.
