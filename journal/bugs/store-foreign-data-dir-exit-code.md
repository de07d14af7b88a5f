# Another ledger's data directory gave exit code 1

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** `node` exited with 1, for which a service manager starts it again.

**Cause.** The error was not among those of a bad configuration.

**Fix.** It gives exit code 2, as does a backup that is used as `data_dir`.

**Test.** `data_directory_of_another_ledger_is_bad_configuration`.
