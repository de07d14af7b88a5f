# A restored validator did not find peers that had moved

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** With a key that was rotated after its backup, every start failed.

**Cause.** A backup lacked `addresses`, so the validator asked only the addresses of genesis.

**Fix.** Backups hold that file, and the error names `peers`.

**Test.** `backup_holds_the_published_addresses`.
