# After a partition, the first state sync asked only the site that was cut off

**Found by** a model, in the logs of [400 validators under faults](../time-budget.md#twelve-minutes-with-faults). A site that was cut off for 30 s was ready after 13 to 17 s, against a target of 10.

| Step, on six of its validators | Seconds |
| --- | --- |
| From the first new certificate to the sync that succeeded | 2.0 on each |
| Two passes of the sync, for about 750 heights | 3.0 to 5.8 |
| Rebuilding the replica | 0.7 to 2.5 |
| Fetching and verifying the 370 to 560 heights above the aggregate | 3.8 to 8.6 |

**Cause** of the first row, by reading. The first link that opens brings a certificate, and a sync starts at once. Its sample of peers is then almost all from the validator's own site, whose aggregate is no newer.
The attempt ends without a message, and the replica asked again after 2 s.

**Fix.** It asks again after 0.5 s if a quarter more peers have become usable. That can save 1.5 s.

**Open.** The other rows are CPU time on 2 vCPUs. The last is near [the limit of 74 heights a second](../catch-up.md), while the load adds 29. It would shrink only with a younger aggregate, or without verifying each proof, which rule F3 forbids.

**Test.** `f4_state_sync_is_requested_again_soon_after_the_links_of_a_partition_open`.
