# A running validator did not restore a deleted `history/`

**Found** by a model-made test of storage at 6685c0e. 85 s later the validator was ready, with no height in a file.

**Cause.** The scan wrote the active segment again, but did not create its directory.

**Fix.** The scan creates `history/` and `proofs/`. It then finds the sealed segments missing, and peers supply them. It does not create a deleted `data_dir`, which would have no lock.

**Test:** `running_validator_creates_its_deleted_directories_again`.
