# One switch of circuit in seven ended aggregation

**Found by** a model-made test of upgrades at 9e58f39.

**Symptom.** If the seal of `--switch-circuit` had a height that 7 divides, the aggregate never passed it. Audits timed out, and the throttle slowed ordering to one batch in 5 s.

**Cause.** The next leaf then starts exactly at the switch, so its proof starts at a checkpoint of circuit 2. Validators expected circuit 1's checkpoint of that height, and discarded their own proofs.

**Fix.** `CircuitSelector::continue_checkpoint` gives the start of any range from the end of the previous one. Nothing stored has to change, because a ledger that is stuck keeps its batch proofs.

**Test.** `aggregate_passes_a_switch_at_the_end_of_a_leaf`.
