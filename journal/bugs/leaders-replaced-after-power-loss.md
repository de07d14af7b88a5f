# Honest leaders lose their terms after a power loss of all validators

A model-made run of 400 validators at the peak load found it. After the restart, two leaders with 2 vCPUs were replaced by complaints of overdue reports, 4.3 and 2.0 s into their terms. That breaks G2. Nothing was lost.

**Cause.** Not established. Each drained a backlog of 10 s on a host with 0.3 idle vCPUs. 100 validators with AVX-512 kept their leader. [The run](../time-budget.md#twelve-minutes-with-faults) has the figures.

**Open.** No fix was tried, and no test has reproduced it.
