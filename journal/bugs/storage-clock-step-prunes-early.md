# A step of all clocks pruned recent history

**Found by** a model-made review, by reading.

**Symptom.** If the clocks of a quorum and of the validator stepped 70 days ahead, the next prune deleted transfers of minutes ago. They were archived, but no validator served their statements any more.

**Cause.** Age counted from the earlier of the local clock and the ledger's time, and the ledger's time follows those clocks.

**Fix.** Once its clock has reached its newest batch, a running node compares its wall clock with its monotonic clock each second, and stores each step in `clock-steps`. A prune computes what the clock showed the minimum age ago, across those steps.

**Cost.** A host that is suspended while the validator runs keeps its history longer by that time, at most by the minimum age.

**Open.** A step while the validator is stopped. [Last copies](../last-copies.md#steps-of-the-clock) has the attempt.

**Test.** `step_of_all_clocks_ages_no_history_of_a_running_validator`, `history_is_kept_for_its_minimum_age_after_the_clock_and_the_ledger_step_ahead` and `clock_that_runs_or_is_corrected_delays_no_prune`. The known failure is `history_is_kept_after_the_clock_steps_ahead_while_the_validator_is_stopped`.
