# One token's large calls got every other token's payments refused

Found by a model-made run of `scripts/test_bed/measure_shares.py`, once it flooded the routes that write.

**Symptom.** While one token repeated calls of 1,024 transfers, another token's single payments got 503 `overloaded`.

**Cause.** The gateway's limit on unresolved transfers was the only one without a share for each token.

**Fix.** A full window still admits a name that has less than an equal share of it.

**Open.** That payment still waits behind the other token's backlog, because a member's requests are ordered in turn.

**Test.** `token_that_fills_the_send_window_leaves_room_for_another`.
