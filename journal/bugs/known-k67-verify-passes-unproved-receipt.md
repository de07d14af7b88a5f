# `verify` passed an audit of a receipt whose operations it had not proved

Found by a model-made review of the manual's limits.

**Symptom.** With `--url` or `--path`, `verify` exited with 0 and a warning, although a dishonest quorum could have forged the receipt's transfers.

**Cause.** The proof covers no receipt root. Only an archive links the operations to it.

**Fix.** If an audit is asked for and `operations_proved` is false, `verify` prints its result and exits with 2. An outsider could not follow the advice to add `--archive`, because the path above the archive needed a key. It now comes from the receipt's evidence.

**Cost.** A script that audits receipts needs an archive, or must accept exit code 2.

**Open.** No error names a forged receipt root without an archive or an honest validator. That needs a new circuit. `forged_receipt_root_is_refused_by_the_path_alone` shows it.

**Test.** `receipt_passes_an_audit_only_with_an_archive_which_needs_no_key`.
