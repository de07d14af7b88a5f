# The seconds after a power loss of all validators

In one run of release 0.5.0 on 400 validators at 30,000 transfers a second, latency was as before only 16 s after they started. The target is 10 s. These times are from the first leader's log and from
samples at intervals of 4 s, so the last three are rough.

| Step | Took | What sets it |
| --- | --- | --- |
| From the start of the process to its listeners | 0.9 s | Hashing 2 million accounts, and the verifier's keys. A new ledger takes as long: a median of 0.85 s among 400, and 1.1 s for 90% |
| A quorum of links and of reports | 1.05 s | 399 handshakes each. A new ledger takes a median of 0.95 s |
| The restarted leader resigns | 0.05 s | |
| To the first new height | About 1.2 s | Cold provers, and clients' backoff of up to 1 s |
| The backlog of 8 s | Under 4 s | 86,000 transfers a second were saved |
| A slow leader | About 4.5 s | The backlog was gone, but the median stayed at 1.4 s, and the leader fell to 6 heights a second |
| Its resignation, and the backlog that it left | 1 to 3 s | |

So the last two rows are the miss. The leader's host had under 0.25 of 4 vCPUs idle and up to 2.1 in the kernel, because both of its validators were warming up a prover.

**Why they were.** A peer without a profile counts as an equal, so at its first tick each validator joins the pool with a probability of 32 in 267. The profiles arrive a second later, and leave 3% for a small machine.
Nothing ended a warm-up that had begun. After the start of a new ledger on the same layout, 24 small validators held a prover's memory, where 11 were due. Each had used 29 core-seconds before the load, against 5.5 for
the other small ones, and 14 for a large one. Each then also executed every batch for a minute.

**The change.** A running warm-up ends, with its copy of the state, when the validator leaves the pool or leads a large committee. A validator that is only trailing for a moment keeps both, since a copy of 30 million
accounts is too costly to repeat. [The leader also keeps its term](bugs/catchup-busy-leader-resigns-in-link-check.md).

**Not done.** Waiting for the profiles before any warm-up would delay the large provers too. Most of those already start a second late, for the same reason. Starting all machines of 8 threads at once would save
at most that second, and would make every validator prefault where all are large.
