# `change apply` installed a superseded restart

Found by a model-made test of epochs and restarts at 9e58f39.

**Symptom.** Three members approved a restart from a backup, and then a higher one. `apply` accepted the first file, and a saved transfer was lost.

**Cause.** The approval in `data_dir` named only the epoch.

**Fix.** It lists the digest and height of every approved restart. Only the last can be installed or approved again, and a lower one needs consent.
Two restarts of one epoch no longer share signatures or links. A validator exits for a contradicting seal only if a quorum of its peers shows one,
because any member may hold the approvals of a superseded restart.

**Test.** `superseded_restart_is_neither_approved_nor_installed`, `approver_votes_in_no_epoch_before_a_restart_and_recovers_under_another_one`.
