# `verify` passes an audit of a receipt whose operations it has not proved

Found by a model-made review of the manual's limits.

**Symptom.** With `--url` or `--path`, `verify` exits with 0 and a warning, although a dishonest quorum could have forged the receipt's transfers.

**Cause.** The proof covers no receipt root. Only an archive links the operations to it.

**Fixed in part.** An outsider could not follow the advice to add `--archive`, because the path above the archive needed a key. It now comes from the receipt's evidence.

**Tried and undone.** Commit 68f5a86b exited with 2 unless `operations_proved` was true. The command-line contract fixes the results of `verify`, and every script that audits a receipt without an archive failed. A program must read `operations_proved` instead.

**Open.** Detecting the forgery without an archive or an honest validator needs a new circuit. `forged_receipt_root_is_refused_by_the_path_alone` shows it.

**Test.** `archive_proves_the_operations_of_a_receipt_without_a_key`.
