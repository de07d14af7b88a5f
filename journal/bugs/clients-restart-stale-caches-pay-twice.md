# Caches from before a restart paid again, and reported discarded payments

**Found by.** A model-made test of the clients at 9e58f39.

**Symptom.** After a restart from a backup, a gateway and `submit` skipped the new heights below their old cursors. They paid those heights' keys
again, and reported discarded payments as applied.

**Cause.** A cursor was a bare height.

**Fix.** A cursor holds the id of its epoch: a digest of that epoch's start. The key cache and the payment index compare it with the present chain,
through one function of the client. At its start, the key cache deletes what is above the restart and recounts its totals. A running submitter fails
instead, because its client holds discarded certificates too. After each outage it also compares the validators' whole chain with its own, since a
restart may discard a seal.

**Cost.** A running gateway exits if a height that it verified is discarded. A key cache of an earlier release has no id, so it reads everything above
the ledger's first restart again. If some of that is pruned, it counts as history that the cache missed.

**Test.** `payment_that_a_restart_discarded_is_not_reported_as_saved`, `restart_below_a_known_seal_fails_the_submitter`.
