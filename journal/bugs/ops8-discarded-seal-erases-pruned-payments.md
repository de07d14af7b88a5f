# A restart that discarded a seal erased the pruned payments of every host

**Found** by a model-made test of the operator's tools at 6685c0e. Afterwards every key got 410, and `submit` refused every file.

**Cause.** A key cache or payment index whose epoch was not on the chain deleted everything above height 0, although it was the only record of pruned payments.

**Tried and undone.** Both kept their data through the first restart before that epoch. But a host may have read those heights on the history of a restart that was later replaced.
It then skipped heights of the restored history, and paid [a key](cache10-second-restart-pays-key-twice.md) or [a run](cache10-second-restart-pays-run-twice.md) twice, which is worse than a refusal.

**Open.** A cache stores only the id of its last epoch, so it cannot show where its history left the ledger's. The ids of all epochs would decide it, but no existing cache has them.
After `history import` on one validator, before the hosts started, paid keys and runs returned their first results, and discarded and new ones were paid.

**Test:** the known failure `restart_that_discards_a_seal_keeps_the_pruned_payments_of_a_host`.
