# After a stall, a backlog of small requests may not drain

Found by a model-made simulation of 16 validators with a leader of 2 vCPUs, under 7,500 requests a second. All figures are simulated.

**Symptom.** After a stall of 3 s, the backlog outlasts the load. [An earlier entry](../backlog-recovery.md) has the analysis.

**Cause.** Clients repeat each waiting request at further validators, and those calls take the time that provers and voters need.

**Fix, for clients that follow the library.** They count cost and keep to [a window](../member-window.md). Their test passes on 20 of 20 seeds, and on 8 the backlog is gone after 3.1 to 5.5 s.

**Open for clients that repeat every request at a new validator every 0.7 s.** 12 of 24 seeds missed G3 before, and 11 of 24 do now. No honest leader was replaced in either.

| Tried, on 8 seeds and differing commits | Seeds that drain in time |
| --- | --- |
| The credits in cost | 4, as without |
| A stall does not count towards the 3 `T` after which R1 refuses a member | 5, against 2 without |
| In the model, a proof does not wait for the API's thread, as in the node | 5, against 4 without |
| Both of the last two | 8, against 2 without |

The last row is a lead. It was not kept, because it changes a promise and the model of a fault test.

**Tests.** `small_leader_keeps_its_term_and_drains_small_requests_if_clients_back_off`, and `small_leader_passes_the_gates_with_a_backlog_of_small_requests`, which is marked as a known failure.
