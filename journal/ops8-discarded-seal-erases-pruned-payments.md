# A restart that discarded a seal erased the pruned payments of every host

**Found** by a model-made test of the operator's tools at 6685c0e. Afterwards every key got 410, and `submit` refused every file.

**Cause.** A key cache or payment index whose epoch was not on the chain deleted everything above height 0, although it was the only record of pruned payments.

**Fix.** The two histories part at a restart before that epoch, so both keep their data through the first such restart. The discarded history may have had a lower restart of its own,
so they read again whatever the validators still have. The key cache also deletes records that are later than the restart's header.

**Open.** A cache stores only the id of its last epoch, so it cannot show which earlier restarts it has followed, and loses the pruned payments above the ledger's first restart.
Cutting at the last restart would keep discarded payments on a host that has missed two. The ids of all epochs would decide it, but no existing cache has them.

**Test:** `restart_that_discards_a_seal_keeps_the_pruned_payments_of_a_host`, and the known failure `restart_that_discards_a_seal_keeps_the_keys_above_an_earlier_restart`. No test covers a discarded history with a restart of its own.
