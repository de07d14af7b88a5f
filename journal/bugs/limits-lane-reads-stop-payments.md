# One member's lane reads stopped the other gateways

**Found** by a model-made tester at 798aa2b0. 500 open reads of key lanes on each validator made every payment of another member time out.

**Cause.** They waited in one unbounded first-come queue, ahead of the gateways' polls.

**Fix.** Lane reads and all look-ups on the blocking threads take turns by caller, and count against `max_history_reads` while they wait. See [the decision](../caller-shares.md).

**Test:** `queued_lane_reads_count_against_their_callers_share`.
