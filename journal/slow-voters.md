# What the slowest voters do

## Problem

On 400 real validators, [the fifth table](time-budget.md) had a steady p99 of 435 ms, and 2.1 to 2.2 s with 133 absent. The simulator showed less, so this starts from those runs' stage traces and thread counters.

## What the traces show

**All validators stalled together every 667 ms.** Links sent their keepalives at multiples of that period on the wall clock, to save wake-ups. With 399 links, that is a burst of up to 800 frames at each validator.
These are the ms from a cut until part of the validators had the batch, as the median over the heights that were cut in each phase of the period:

| Build | Phase | A quorum | 90% | 98% |
| --- | --- | --- | --- | --- |
| c568da6e, first steady run | Outside the burst | 40 to 42 | 50 to 52 | 91 to 111 |
| | In it | 59 | 79 | 168 |
| With 25 phases | Any | 33 to 39 | 45 to 52 | 96 to 114 |

A height that met the burst had its certificate 20 to 30 ms later. Now 16 links tick together. From 128 validators on, an idle link also sends half as many keepalives.
In `link_cost`, a voter's links take 0.12 cores instead of 0.13. Idle ones take 0.03 instead of 0.017, though that example's peers do not share the hub's phases.

**The job threads mostly yielded.** They were a rayon pool, whose threads call `sched_yield` dozens of times before they sleep. That was 10 to 12% of their CPU time in `perf`.
As plain workers, the median voter's job threads wait 4 ms per batch for a core instead of 19, on equally noisy hosts. Most of the old wait was outside any job, so latency gains much less than that.

**The replica thread had not become slower.** Its 8.5 ms per batch are the earlier 5, plus 3.2 for the certificates and payloads that had been jobs. Its profile is flat: wake-ups 19%, pairings 16%,
and no other part over 8%. That profile is of 7 unthrottled validators on 4 cores.

**Few of the last validators had an extra duty.** Most relayed a fraction of the usual shards. Their hosts left each about 0.7 vCPU, or ran every instruction 3 to 4 times slower, and a voter needs 0.45 to 0.75.
With 133 crashed, the worst one verified a proof only 110 ms after the median validator, but 500 ms after it at p95. About twenty were nearly as bad, so every certificate waited for some host's pause.
The one that fell 21 s behind had 0.55 vCPU left.

One kind of extra work remains. In four of five runs that were searched, the small machines that aggregated were on starved hosts. Each ran one job for 28 to 57 s, and nearly all had begun it before the load, probably for
the genesis proof. Nothing cancels a job whose result a peer has delivered.

**Proofs were slower on 100 validators because the provers also collect.** That bed has 12 large machines, and 8 are collectors. Their sums took at most 10 s of a run with 36d7dfb1, and up to 17 s with pipelined rounds.
In one run, the prover without sums had a median of 112 ms, and four with them 139 to 166. Their threads waited 355 to 632 ms per proof for a core, against 255. On 400 validators, the leader finds provers that do not collect.

## The three suspects

| Change | Real hosts | Simulated, 33 of 100 crashed, `--steal 100` | Verdict |
| --- | --- | --- | --- |
| Time slices that grow with the niceness | No stage was shorter | Not modelled | Reverted. One machine was not timed again |
| Certificates and small payloads on the replica thread | No stage differed beyond the noise | p50 641 ms with it and 719 without, better on all 10 seeds; p99 1,138 and 1,214 | Kept |
| No batch checks while over 4 heights behind | Starved validators skipped up to half of their checks, and all but one stayed within about 2 s | Not run again | Kept, with a test |

## Rejected: pipelining while a voter is slow

With 133 crashed, rounds and early votes often took over 250 ms. The leader then ran serial rounds, so a batch waited for the slowest voter three times instead of twice. In the variant, an overdue round
did not stop the pipeline, and early votes had 250 ms plus four times the quorum's lag. Cells are the mean p50 / settled p99 in ms of a simulated crash.

| Variant | 100 validators, steal 100 | 100, more steal | 400, steal 100, each seed |
| --- | --- | --- | --- |
| None | 641 / 1,138 | 894 / 1,868 at 120 | 962 / 1,369; 912 / 1,319 |
| Pipelined | 634 / 1,063 | | 951 / 1,370; 691 / 1,064 |
| That, with at most twice the batch interval instead of four times | 606 / 987 | 1,240 / 2,504 at 120 | 944 / 1,548; 780 / 1,205 |
| Pipelined only while no spare validator is connected | 641 / 1,082 against 648 / 1,145 | 864 / 1,764 against 836 / 1,664 at 115 | |

The second row replaced honest leaders in three tests with colluders, on their default seeds. A voter that lacks a QC needs the round that commits, and fewer rounds probably relieve a saturated one.
On 400 real validators, that variant with the two changes above had a settled p99 of 1.52 s after a crash, on quieter hosts, and 2.1 s with junk proofs. Those runs do not separate the changes from the hosts.
The last row gains 5% at best, for one more rule.

One thread for the peer links instead of two saves a tenth of their time in `link_cost`, which is under 2% of a voter. It was not tried on real hosts.
