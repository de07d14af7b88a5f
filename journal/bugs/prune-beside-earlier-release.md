# A prune broke a running validator of release 2

**Found by** a model-made test on real processes.

**Symptom.** After the binary was replaced, and before the validator was restarted, `history prune` made that validator's maintenance fail.

**Cause.** `retention` was written with version 4, which release 2 refuses.

**Fix.** A prune [keeps everything](operator-prune-converts-earlier-data-dir.md) until a validator of its release has started in the directory.

**Test.** `prune_and_refill_write_nothing_into_the_directory_of_an_earlier_release`.
