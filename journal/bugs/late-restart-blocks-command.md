# A command that started before a restarted ledger waited for a discarded height

Found by a model-made test of restarts at feae561.

**Symptom.** A command that started while the validators were still down waited its whole timeout on "the validator has finalized height 1, below 3".

**Cause.** A session compared its stored height with the restarts only when it opened, and a read fixed its `min_height` at its first attempt.

**Fix.** `height_not_reached` refreshes the epochs, at most every 10 s. A restart that this shows lowers the stored height with the usual warning, unless the process
has already verified a certificate. Each attempt of a read uses the lowered height.

**Test.** `profile_is_told_of_a_restart_below_its_height_and_then_keeps_later_heights`.
