# A deleted file of evidence went unnoticed

**Found by** a model-made review, by reading.

**Symptom.** A first backup exited with 0 without a file that `evidence/` had held.

**Cause.** Only a backup's manifest listed those files.

**Fix.** `evidence-list` in `data_dir` names each file, and `backup create` fails if neither the validator nor the backup has one of them. A running validator adds the files of a restore or an earlier release.

**Test.** `deleted_file_of_evidence_fails_a_first_backup`.
