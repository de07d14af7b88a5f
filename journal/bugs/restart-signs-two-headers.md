# Approving two restarts signed two headers of one height

Found by a model-made review of the first repair of restarts, at feae561.

**Symptom.** Two validators held different unfinalized batches of one height. A member approved the proposal of each in turn, so two certificates could be formed for that height.

**Cause.** An approval carries finality votes, but recorded only the restart's height.

**Fix.** `data_dir/restart` keeps the signed headers. Another header at one of those heights needs `--discard-through`. After a loss of that `data_dir`, any other
proposal needed it already.

**Test.** `second_proposal_with_another_batch_at_a_signed_height_needs_consent`.
