# A batcher's accepted transfers waited 7 to 19 s under a sudden overload

Found by a model-made benchmark.

**Symptom.** At 3 to 30 times the capacity, the p99 of the transfers that were not refused was 7 to 8 s, and 19 s on a starved machine.

**Cause.** A transfer waited up to 5 s unsent, and then behind 16,384 to 65,536 operations in flight, or those of 2 s.

**Fix.** The first window is 4,096 to 8,192, and a standing backlog's holds 1 s. An overloaded member's transfers wait at most 4 s unsent. That p99 is now 5.2 s.
The first window cannot be recalled, so a starved machine still took 7 to 9 s. [The design](../member-window.md) has the measurements.

**Tests.** `sudden_overload_uses_the_capacity_and_refuses_the_rest_within_five_seconds` and `control_cycle_burst_and_outage_refuse_nothing`.
