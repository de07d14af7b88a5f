# The leader's fair queue served small requests in their order of arrival

Found by a model-made run of 100 validators, which were offered 100,000 single-transfer requests a second.

**Symptom.** Two honest leaders lost their terms to `OverdueReport`, although the first pulled the reports. The lightest member's p99 was 3.8 s.

**Cause.** The leader's signature checks were its limit, so over a second of requests awaited them. Serving an item advances the queue's virtual time by its cost divided by the flows, rounded up.
With a cost of 5 and 100 flows, that is 20 times too much. A new item starts at the virtual time, so a report or a light member's request was queued behind the whole backlog.
The leader also granted 1,016 of 1,017 requests for credit, because it counted only checked operations.

**Fix.** Tags count in 16,384ths of a cost. The credits count all queued cost.

**Test.** `r2_new_flow_passes_the_standing_backlog_of_many_flows_of_small_items`.
