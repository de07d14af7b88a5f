# Threads of a validator

## Problem

The replica is one state machine, and every vote waits for it. Around it are jobs of 0.1 ms (a signature), 3 to 10 ms
(an fsync), 10 to 40 ms (a batch through the account tree) and seconds (a proof). None may delay a vote, and 100
validators must fit on one machine.

All figures are from 4 validators with 2 million accounts, on a 32-core machine whose load average was 60 to 245
because of other work. CPU times mean something there; wall times are upper bounds.

## Decisions

| Decision | Why | Not chosen |
| --- | --- | --- |
| Threads outlive a rebuild of the replica, and results carry a generation number | A state sync replaces one value on one thread, and open calls continue | Stopping and starting the pipeline: every owner needs a teardown path |
| Two storage lanes | A finalized batch with its proof took 9.9 ms to sync and a vote 3.3 ms. In one queue a vote would wait for both | |
| The read store follows a lossy channel and fills gaps from storage | Memory stays bounded when it lags, and restart, lag and state sync share one code path | Back-pressure, through which a reader could slow finality |
| Receipts do not wait for the read store | Applying a batch took 23 ms on average, and a receipt needs no balance | |
| A replay hashes the tree once for each 2^19 operations | A restart takes 0.66 s from a fresh snapshot, and 1.3 s with 2.9 million transfers to replay | Hashing for each batch; not measured |
| A prover executes each proposal on arrival, and keeps the witness | Executing a batch took 39 ms. What was left when the task came took 1.0 ms | Executing the task's whole chain on demand, which is several batches |
| One thread pool for each running proof, two by default | In one rayon pool, a thread that waits inside the older proof can take the whole newer one. Finality is in order | One proof at a time, or more than two. Not measured: the machine was never quiet |
| The prover's state copy and pools are dropped after 60 s without a task | A validator that has not proved is 150 to 190 MB | |

## Priorities

Voting threads have niceness 0, the API and the read store 3, and provers 13. With provers starved and the load
average at 146, ordering still took 31 ms from proposal to commit.

The cost: niceness also ranks a prover below every other process in its CPU group. Beside compilers, at a load
average of 245, finality stalled for 54 s and half of the transfers expired. A smaller niceness would give voting
less protection on a dedicated host, which is the real deployment. So the value stays, and the systemd unit gives the
service its own CPU group.

## Wrong guesses

- Dropping the pools does not make a former prover small. It stayed at 1.2 to 1.3 GB for minutes, after a peak of
  3.7 GB. That validator had also aggregated, and that build never dropped its recursion keys; how much
  is those keys and how much the allocator was not separated.
- Tests waited for one pending operation on a cluster without a quorum. A leader orders it at once, so they failed
  whenever the validator under test led. They now wait until work is pending or ordered.
