# Latency on one machine, and the class on real hosts

## Why real hosts kept class 4

On 100 validators with CPU steal, the leader cut 16 to 18 batches a second. Small batches needed 16 certificates in a row that met three conditions, and two were at their limits.
No per-height trace of those runs was kept, so this is inferred from their summaries and from later runs.

| Condition | Limit | On real hosts |
| --- | --- | --- |
| The load takes this long to fill class 3 | 36 ms | 37 ms, since full batches come 27 times a second. The average followed single batches, and each miss restarted the count |
| From a cut to its certificate | 300 ms | 180 to 230 at the median and 300 to 530 at p99. It included the class 4 proof, so slow proofs kept their own class |

Simulated, 100 validators, `--steal 100 --library-clients`, settled p99 in ms. Each variant ran on the commit of its time, beside the earlier rule.

| Variant | A starved leader | `--weight 4 --uniform-keys`, three seeds | Verdict |
| --- | --- | --- | --- |
| The earlier rule | 760 to 1,255 | 525, 600, 515 | |
| Only delayed votes count | 1,030, with p50 506 instead of 439 | 1,218, 1,227, 1,093 | The leader's queue is before the proof's arrival |
| Votes timed from that arrival, and a backoff after a failed trial | 724 to 2,385 | 574, 686, 706 | Each trial cost over 1 s, and sound leaders were near the limit |
| The time from a cut until it is ordered; the fill time sets only the interval | 524 | 921, 982, 930 | The pacer's credit split a cut into parts that each waited an interval |
| **That, with whole cuts and an average over 16 batches** | 621 | 525, 600, 515 | **Chosen** |

Ordering shows the leader's queues and no prover's time. With a crashed third, four seeds had 0.92 to 1.27 s against 1.04 to 1.24, and with junk proofs 0.82 to 1.59 against 0.89 to 1.31.
On 100 real validators, alternately and with the other changes of that time, the leader cut 26.9 and 26.4 batches a second instead of 16.4, and p99 was 436 and 473 ms instead of 546 and 596.

## The budget on a machine with AVX2

32 vCPUs of a Zen 3, four validators, 30,000 transfers a second. A busy SMT sibling slows hashing from 109 to about 190 ns a permutation, so the machine equals about 19 idle cores.

| Step, ms | Typical | Slowest 1% | Before, slowest 1% | Limit |
| --- | --- | --- | --- | --- |
| Until its validator has it | 3 | 4 | 4 | 1 |
| Until the cut | 50 | 88 | 87 | 85 |
| Executing | 7 | 12 | 15 | 4 |
| Proving | 70 | 102 | 137 | 55 |
| Until a quorum has verified the proof | 8 | 11 | 12 | 3 |
| Certificate, fsyncs and receipt | 9 | 10 | 12 | 6 |

| Work | Idle cores' ms | Share of the machine |
| --- | --- | --- |
| A class 3 proof: 38 ms on 8 threads, 30 on 32, of which 8 are serial | 188 | 25% at 25 a second |
| A class 4 proof: 74 ms on 8 threads, 55 on 16, 48 on 24 | 345 to 386 | 23% at 12 a second |
| Aggregating a batch: the whole machine proves 4.2 to 4.8 steps a second | 450 to 510 | 65% at 25 a second, 31% at 12 |
| Everything else | | 10% |

Class 3 therefore needs the whole machine. A run that forced it had a p50 of 112 ms, but finished 14 of the 37 jobs that it needed. With class 4, a proof that has the machine to itself takes 55 ms,
and aggregation fits between such proofs only at an interval of about 85 ms. **That gives about 155 ms, so half of 250 is below this machine's roofline while the keys are frozen.**
Steps are already full: 185 batches took 21 jobs, the genesis proof among them.

## What each change gains

Runs of 14 s. A proof's times are its median and its p99.

| Change | p99, ms | Proof, ms | Verdict |
| --- | --- | --- | --- |
| Niceness alone | 271, 231, 239 | 77 to 81; 157 to 175 | |
| Steps under `SCHED_IDLE`, and time slices that grow with the niceness; alternating with that | 220, 220, 218 | 68 to 80; 110 to 145 | **Only the slices are kept**, see below. The first two of these had fewer batches. At an equal rate, it was 218 against 239 |
| That, with 8 threads for proofs and 8 for steps | 235, 223, 212 | 87 to 89; 115 to 128 | No gain |
| An interval of 60 ms | 215, 230 | 74 to 81; 136 to 139 | No gain for 21 cores instead of 17, and the lag reached 15 s. So aggregation gets a third of the threads, not 40% |
| Polling for 5 ms instead of 0.3 between parallel steps | 213, 219 | 66 to 70; 124 to 133 | Not adopted. Alone, 50 proofs took 44 ms either way, and 53 with 50 µs |
| 24 threads for proofs, with niceness alone | 249 | 87; 171 | Worse |
| Steps yield every 100 µs | 618 | 115; 345 | One run on a host with steal. Not adopted |

At niceness 19, a step still took a fifth of a CPU that it shared with a prover thread, in slices of 10 ms, and each stalled the whole proof. The effect of the slices on a voter was not measured alone.

**`SCHED_IDLE` was withdrawn.** At a load average of 110 to 140, one run's aggregate stayed at height 10 for 3 minutes, and a stop took 11.6 s. The cause is unconfirmed, but a thread left that policy only at a
preemption point, and building a step's witness has none. Another thread would have to restore it. The tables above, and these alternating runs of 25 s with a replay, **still had it**:

| Build | p99 at 30,000/s, ms | Cores that the host withheld | Cores | p99 at 100/s, ms | Cores at 100/s |
| --- | --- | --- | --- | --- | --- |
| d8d52e02 | 239, 256, 345 | 0, 0.1, 0.1 | 14.1, 15.9, 15.8 | 137, 142, 145 | 8.0, 8.5, 8.8 |
| With `SCHED_IDLE` | 379, 218, 235 | 0.8, 0, unknown | 18.6, 18.7, 18.9 | 129, 132, 132 | 7.7, 7.8, 8.5 |

Over 10 minutes, the lag was at most 13 s and p99 301 ms; in most periods of 5 s, the worst second had 185 to 230.

Without `SCHED_IDLE`, commit a2257741 had a p99 of 214, 240 and 201 ms, alternating with 233, 277 and 239 for d8d52e02. The record check and the power-loss check then passed on a quieter machine.

## Poseidon2 in double precision: rejected

With AVX2, hashing is 60% of a step. Since `P - 1` has 7 significant bits, an exact modular product takes four floating-point instructions, and a round constant none.
That is 5,700 arithmetic instructions for 8 permutations instead of about 7,500. It was correct, and took **131 ns against 105** on Zen 3, and 235 against 165 with all vCPUs busy.
The full rounds only equalled the library's, even with one half's S-boxes beside the other's linear layer, and the partial rounds were slower. Its dependency chains are twice as long, and register copies took the saved slots.

## Not solved

A stolen vCPU stalls a proof while it holds a task, so the expected stall is the share of steal times the core time of the short steps, whatever the number of threads.
Repeating a task needs inputs that outlive the step, which the sumchecks do not have. Class 3 halves that core time: on real hosts a typical proof took 65 and 78 ms instead of 88 and 102.

## What the slowest 1% wait for, and why 170 ms is out of reach

Commit f703c747 on an otherwise idle machine with 32 vCPUs and AVX2, 25 s at 30,000/s, with a replay that agreed. The validators' stage traces were joined with every receipt.
The steps are means over the slowest 1%, in ms.

| Run | p99 | Until the cut | Executing | Proving | Verifying | Certificate to receipt |
| --- | --- | --- | --- | --- | --- | --- |
| Defaults, three runs without steal | 198, 253, 192 | 84, 94, 89 | 9, 12, 10 | 91, 138, 82 | 13, 14, 8 | 12, 11, 11 |
| Defaults, two runs that lost 0.2 and 0.5 vCPU | 269, 278 | 85, 81 | 16, 15 | 158, 166 | 12, 15 | 17, 17 |
| No aggregation at all, which only shows the floor | 198, and 186 to 189 in the first 12 s | 106 | 7 | 69 | 8 | 11 |

- **The floor is about 185 ms.** Batches are 85 ms apart, because aggregation may take only a third of the threads. A class 4 proof takes 60 to 64 ms even with no aggregation, and the other steps 25 to 30.
  The best periods of 3 s had a p99 of 180 to 186 ms in every variant. A shorter interval needs more aggregation, so 170 ms on no more CPU needs a cheaper proof.
- **Above the floor, the tail is proofs that run beside three or four aggregation jobs.** A proof pauses only the job of its own process. In the run with 253 ms, the median proof took 59 ms beside one job and 87 beside four.
- **The genesis proof often lifts the lag past 15 s.** The interval is then 100 ms for the rest of such a run, and p99 about 205 ms.

| Tried | p99, ms | Cores | Verdict |
| --- | --- | --- | --- |
| 4 threads for a job instead of 6, alternately with the first row | 205, 201, 197 | 17.6 to 17.8, against 17.4 to 19.1 | No run was as bad, but the median is no better, and the interval was 100 ms more often. Not adopted |
| 3 threads, one run | 206 | 18.9 | The lag was 12 s at the end, with four jobs running almost throughout |
| 8 and 16 threads for a proof, one run each with steal | 276; 326 | 17.4; 20.6 | No gain |
