# A leader with a slow clock backdated every transfer

**Found by** a model-made test of reads at 9e58f39.

**Symptom.** With the leader's clock 6 s behind, every transfer was dated 6 s early, and the leader kept its term.

**Cause.** Rule O3 accepted any batch of up to 6 s + `T` of age, so that a batch could wait out a stall of all validators.

**Fix.** The limit is 2 s + `T` again. The further 4 s apply only to a delay that the voter has witnessed: the time for which it has held the batch, or its own recent start, pause, loss of links or congestion. A leader that proposes an older batch gets complaints after `T`/2. The cost is that a validator whose clock is over 2 s + `T` ahead no longer votes.

**Test.** `leader_whose_clock_is_behind_is_replaced_before_it_backdates_a_batch`.
