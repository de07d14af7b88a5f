# Repairs of the rewritten liveness rules

## Problem

After the rewrite, 23 simulator tests failed, and on 400 real machines a cold start, a burst and junk provers each replaced 10 to 19 honest
leaders in a row. Figures below are simulated, from single runs unless they say otherwise. The review of the code was model-made.

## Causes and changes

| Symptom | Cause | Change | Result |
| --- | --- | --- | --- |
| A 3 s stall replaced the leader of 16 | Every assignment in flight timed out, and its prover was penalized for 10 minutes. The trace showed 4 of 8 fast provers in use | The first timeout costs nothing, and later ones back off. Made together with a smaller window | No change of leader |
| A flood replaced 7 or 8 honest leaders of 100 | Each peer's burst was bounded, and their sum was not. A shared serving budget alone changed nothing: small frames were the cost | A budget of frames, and pauses that double. Made together with R6 and a change of the simulator's paused links | None replaced, also at 400 |
| 7 validators with 2 large ones saved 12,000 to 15,000/s under overload | Batches were sized for the third fastest prover, which was small | Two trusted provers may set the size | 30,000/s for 5 minutes |
| Small ledgers without faults passed 30 s of aggregation lag | 20 batches a second need about 48 threads | The interval stretches with few threads | Under 30 s with 16 validators for 3 minutes |
| Two faulty collectors took the median to 440 ms | They sent certificates to the leader alone | Voters report them, and the leader backs off | Within a quarter of the fault-free median |
| The real collapse | All reports fell due one deadline after each change of leader | The allowance counts cost, and R6's grace period | None replaced on [real machines](faulty-leaders.md) |
| A halt after a power loss | A certificate ended a batch's deadline, although its only proof was withheld | Only finality ends it | 10 of 10 seeds pass |
| A halt after a restart, in 3 of 400 fuzz seeds | The validator could not repeat its vote, and saw nothing owed | A proposal has a deadline | 3,200 seeds pass |

## What failed

- Counting repeated finality votes did not expose the collectors: gossip repaired most certificates before the repeat. Voters' reports alone did not
  either, because a faulty challenger kept a collecting leader from sending its own certificate.
- A grace period for any served backlog let a censor of 4 validators hold a request for 4.8 s at a light load. It is now limited by the allowance.
- Two tests exceeded their bound by about 0.1 s. The guess was an evicted watch. In fact a refusal during the ledger's start had moved the
  simulated client to a faulty validator for good, which added its 1 s failover.
- The flooding adversary got itself banned, by heights that set a header's marker bits. Earlier flood figures were too kind.
- A leader that serves only reports was excused by its victims' backlog. L4 now accepts that excuse only from a busy ledger, which took the longest wait
  from 45 s to 12 s on one seed, and left 33 s on another. Counting guests' requests would let a faulty member accuse an honest leader.

## The trade-off

Real full batches take 1 to 1.8 s to finalize, so the deadline must grow with them. A faulty leader can fill its batches too. With filler it now
delays a member by 3.5 s instead of under 2.85 s. Keeping honest leaders comes first, and those tests are marked as known failures.
