# Honest leaders lose their terms after a power loss of all validators

A model-made run of 400 validators at the peak load found it. After the restart, two leaders with 2 vCPUs were replaced by complaints of overdue reports, 4.3 and 2.0 s into their terms. That breaks G2. Nothing was lost.

**Cause.** Not established. Each drained a backlog of 10 s on a host with 0.3 idle vCPUs. 100 validators with AVX-512 kept their leader. [The run](../time-budget.md#twelve-minutes-with-faults) has the figures.

**Open.** No fix was tried. The marked test `power_loss_of_all_validators_replaces_only_the_leader_that_restarted` shows the same complaints on 1 of 10 seeds, with 64 simulated validators.
With 40 validators and 2,700 requests a second, 2 of 10 seeds lose a successor too, by its resignation or a proof's timeout.
