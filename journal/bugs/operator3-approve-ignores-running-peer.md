# A restart was approved below the height of a running peer

Found by a model-made test of the operator's guide at feae561. A model-made review had noted the addresses.

**Symptom.** Three members restored a backup and approved a restart, while the fourth validator ran at a later height.

**Cause.** `approve` asked peers only for seals, and only at the addresses in `peers`. `apply` asked nobody.

**Fix.** The peer port also serves the certificate of the last finalized height. Both commands ask for it: at the configured addresses, at those that `data_dir` and the
profile have stored, and at those in the answers. So they also notice their own validator after it has moved.

**Cost.** Each command waits up to 10 s for addresses that do not answer.

**Test.** `restart_below_the_height_of_a_running_peer_is_neither_approved_nor_installed`, `approval_is_refused_while_the_validator_runs_at_a_published_address`.
