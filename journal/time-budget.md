# Where the time goes

## The question for separate machines

The simulator gave a budget by stage, but it has been too optimistic before, and no real run has had one. One machine cannot answer this:
on 400 validators with wide-area delays and unequal hosts, which steps hold a transfer, how long is each step's tail over the validators, and
are the late ones computing, waiting for a core, on disk or waiting for others? The same run with 133 crashed shows whether the new leader rules
settle on real hosts, and one at 300,000/s shows what saturates.

## First table: commit 0bff64b4

The small bed at full size: 400 validators on 216 virtual machines, 4 load hosts, 4 sites, 30,000 transfers/s, one run for each case, and a replay that
agreed. **Every host had AVX2 only.** A 4-vCPU host lost a median of 0.06 vCPU to steal, the 90th percentile 0.5 and the worst 2.0, which is less than in
earlier runs. The leader had 2 vCPUs in an outer site. Each validator traces its stages, the hosts' clocks are aligned by probes, and `scripts/test_bed` joins the traces
with 14,489 sampled receipts from second 8 to 30.

**p50 was 361 ms and p99 618 ms. The limit for the slowest 1% is about 210 ms with a linger, so this is 2.9 times the limit.**

| Step, ms | Typical | Slowest 1% | Limit | How the limit is counted |
| --- | --- | --- | --- | --- |
| Scheduled until its validator has it | 36 | 44 | 1 | No linger. That would cost every voter 0.7 core for signatures |
| Until the cut | 60 | 160 | 70 | 30 from the farthest site, and 40 to fill class 3 |
| Until the proof starts | 9 | 15 | 3 | Execution, with the prover beside the leader |
| Proving | 120 | 166 | 43 | Class 3: half of the 690 core-ms that class 4 took here, on 8 vCPUs |
| Until a quorum has verified the proof | 81 | 154 | 25 | 20 to the third site, and 5 to verify |
| Until a quorum has signed | 3 | 9 | 3 | One fsync. Ordering runs beside the proof |
| Until the first certificate | 23 | 29 | 32 | 30 from the first site to the farthest, and one pairing check |
| Until its validator has finalized | 24 | 85 | 5 | One check and one fsync, with a collector in that site |
| Until the client has verified the receipt | 4 | 3 | 3 | |
| Sum | 360 | 665 | 185 | Another 25 ms if a linger keeps signatures within a voter's budget |

The slowest 1% are a mean, so they exceed p99. For each height, the ms from its cut until part of the validators had passed a stage, as the median over heights (and p99):

| Stage | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- |
| Has the batch | 37 (79) | 51 (93) | 201 (686) | 150 |
| Has its QC | 169 (328) | 184 (345) | 428 (1,274) | 244 |
| Has verified its proof | 201 (342) | 218 (364) | 496 (1,284) | 278 |
| Has its finality certificate | 255 (410) | 270 (424) | 509 (1,410) | 239 |
| Has finalized it | 263 (417) | 284 (439) | 696 (1,656) | 412 |

What a voter does in those 263 to 284 ms, per batch. Threads are measured by the scheduler, and jobs and fsyncs by their wall time:

| ms per batch | Median voter | 90% | Worst |
| --- | --- | --- | --- |
| Computing: jobs (signatures 9, proof 7.5, certificates 3.5, decoding 1.4) | 18 | 20 | 35 |
| Computing: the replica thread | 5 | 6 | 11 |
| Sending and receiving: the peer threads | 4 | 5 | 16 |
| On disk: the voting log and the history | 12 | 23 | 77 |
| Runnable, waiting for a core: those threads together | 27 | 55 | 269 |
| The rest, waiting for others: mostly for the prover, then for relays and votes | about 195 | about 175 | |

- **Machines mostly wait.** The 4-vCPU hosts were half idle, and the 8-vCPU hosts three quarters. One prover works while 399 validators wait, so the remedy is a smaller batch and a
  faster AVX2 prover, and then fewer hops: the proof passes through the leader, and both votes cross the wide area twice.
- **Ordering is hidden, but only just.** A round takes 86 ms, rounds are serial, and half of the validators have the QC 32 ms before the proof. A faster proof exposes it.
- **The last ones are slower machines that were given more work.** Five validators were last for 65% of the heights. All had 2 vCPUs on three hosts that lost 1.5 to 1.8 vCPUs, and the two
  worst also had an aggregation job. They hold up no quorum, but their own members' receipts wait: that is the 85 ms above, and the worst member's p99 of 874 ms.
- **The simulator was wrong about proofs.** Its provers are faster than these.

### At the limits

| Case | Result | Where the time went |
| --- | --- | --- |
| 133 crashed, 45 s | From 5 s after the onset, p50 481 and p99 744 ms. The slowest took 1.3 s, and no honest leader was replaced | The QC now takes 216 ms instead of 129, and the finality vote 51 instead of 23. One validator on a host that lost 1.8 vCPUs was last for half of the heights |
| 300,000/s for 17 s | All saved, but p50 3.6 s and p99 18 s. The lightest member's p99 was 1.8 s, against 0.7 in the steady run | A typical transfer waits 1.8 s for a cut, 475 ms for the proof and 351 ms for a quorum to verify it. The slowest 1% wait 17.6 s **before their validator admits them**. Load hosts were 72% idle |

## The second question

Full batches of class 3, site collectors and the prover's broadcast each gained in the simulator, whose provers and steal differ from the real hosts. Do they gain together on 400 real
validators, and which step is then the largest? Do junk proofs and collusion, which had not run there under the new leader rules, settle?

## Second table: commit 24d496e4, with the faster single permutation

The same layout and method, one run for each case, and a replay that agreed. **These hosts had AVX-512, so the proving times are not comparable with the first table.** A 4-vCPU host
lost a median of 0.11 vCPU, the 90th percentile 0.6 and the worst 1.8. The leader had 2 vCPUs in an inner site.

**p50 fell to 272 ms, but p99 stayed at 619 ms**, or about 420 in a typical second. The limit on these hosts is about 195 ms, with a proof of 27 ms.

| Step, ms | Typical | Slowest 1% |
| --- | --- | --- |
| Scheduled until its validator has it | 24 | 23 |
| Until the cut | 64 | **270** |
| Until the proof starts | 11 | 30 |
| Proving | 41 | 60 |
| Until a quorum has verified the proof | 40 | 42 |
| Until a quorum has the QC and has signed | **36** | **165** |
| Until the first certificate | 26 | 26 |
| Until its validator has finalized | 25 | 37 |
| Until the client has verified the receipt | 6 | 7 |

| Stage | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- |
| Has the batch | 29 (71) | 39 (82) | 126 (333) | 87 |
| Has verified its proof | 82 (212) | 96 (225) | 261 (714) | 165 |
| Has its QC | 119 (318) | 129 (329) | 279 (798) | 150 |
| Has its finality certificate | 165 (364) | 174 (375) | 338 (821) | 164 |
| Has finalized it | 173 (373) | 191 (388) | 471 (949) | 280 |

The bottleneck moved twice:

- **The median now waits for ordering.** The QC comes 37 ms after the proof, because a batch first waits for the running round.
- **The tail is the leader's machine.** Its 4-vCPU host, shared with another validator, was 84% busy or stolen, against 52% for the median host. It received 9,275 forwards and 1,130 sums and certificates
  a second. Per batch, its replica thread ran for 7.5 ms and waited 18 ms for a core, and its job threads waited 65 ms. Cuts and serial rounds both pass through it, so one pause there delays all: at second
  23.6, four batches waited 300 to 470 ms for a QC, while their proofs were verified after 78 to 215. A shorter linger made this worse, since it raised the forwards from 6,094 a second.

| Case | From 5 s after the onset | Slowest | Where the time went |
| --- | --- | --- | --- |
| 133 sending junk proofs | p50 669 ms, p99 1.96 s | 5.1 s | The QC takes 293 ms, and 975 at p99. Three validators on hosts that lost 1.7 to 2.0 vCPUs were last for half of the heights. No leader was replaced |
| 133 colluding, with 2 faulty leaders | p50 557 ms, p99 2.09 s | 6.3 s | The faulty leaders kept their terms for about 3 and 2 s. In the last 20 s, each second's p99 was 0.63 to 0.96 s. No honest leader was replaced |

## The third question

The two tables came from different processors, so they do not show what the changes gained. What do they gain on the same hosts, alternately? And do the later
changes for a faulty third, which ran only in the simulator, hold on real validators?

## Third table: commit 36d7dfb1 against 0bff64b4

The 400-validator bed could not be started, so this is a quarter of it: 100 validators, 12 of them with 8 vCPUs. The hosts had AVX-512 and were noisier: the median 4-vCPU host lost
0.3 to 0.4 vCPU, and the 90th percentile 1.0 to 1.6. Three placements ran alternately for 22 s each, measured from second 8, and every replay agreed.

| Build | p50, ms | p99, ms | Batches a second | Typical proof, ms | Proof until a quorum has verified it, ms | Leader's vCPUs and site |
| --- | --- | --- | --- | --- | --- | --- |
| 0bff64b4 | 343, 349, 295 | 572, 645, 508 | 16.3 to 16.5 | 95, 113, 94 | 79, 91, 71 | 8, 2, 2; all outer |
| 36d7dfb1 | 352, 326, 318 | 660, 538, 550 | 18.3, 16.4, 15.9 | 101, 142, 86 | 50, 47, 46 | 2, 8, 2; all outer |

**On these hosts the changes together gained nothing measurable.** The prover's broadcast saves 25 to 44 ms in every pair, but small batches were hardly used, and in two runs the wait for the cut was
45 ms longer. Both had their leader in the other outer site, so the leader's position may explain that. So the lower median of the second table is not shown to hold on noisy hosts.
In four of the six runs, the slowest 1% lost over 200 ms between the first certificate and their own validator's finalization: a member whose validator has a starved host sets the p99.

With 33 faulty validators for 45 s, no honest leader was replaced:

| Case | p50 and p99 from 5 s after the onset, ms | Slowest, s |
| --- | --- | --- |
| Crashed | 564, 806 | 1.9 |
| Sending junk proofs | 412, 873 | 2.2 |
| Colluding, with 2 faulty leaders | 964, **5,241** | **6.9**. They kept their terms for about 9 and 5 s |

## What stands in the way

1. **The leader's machine.** It receives every request in a frame of its own, and every cut and round passes through it. Forwarding through the site collectors would remove most of those frames.
2. **Serial rounds.** Once a proof takes 40 ms, the median waits 36 ms for the QC, and the slowest 1% wait 165.
3. **A member's own slow validator.** Its client could fetch the receipt from another validator without sending the request again.
4. **Proofs on shared hosts.** With steal, a class 4 proof takes 86 to 142 ms even with AVX-512, and the leader then keeps that class. The cause of that choice was not traced.

## The fourth question

Pipelined rounds, merged forwards, receipts from a second validator and a new rule for small batches each gain in the simulator. Do they gain on unequal real hosts, alternately with 36d7dfb1, and
which step is then the largest? Do colluding leaders now lose their terms in time? And what limits a control cycle, a burst and 300,000/s, which one machine lacks the cores for?
A quarter of the bed answers these.

### Fourth table: commit f6e39203 with pipelined rounds

100 validators on AVX-512 hosts, whose median lost 0.3 to 0.4 vCPU. Every replay agreed. Each cell is the mean of the median transfers, and of the slowest 1%.

| Step, ms | 36d7dfb1, two runs | New, alternating with those | New, 4 vCPUs each | Limit |
| --- | --- | --- | --- | --- |
| Until its validator has it | 5 (20); 6 (25) | 7 (31); 7 (14) | 5 (15) | 1 |
| Until the cut | 54 (97); 67 (102) | 47 (112); 48 (147) | 47 (65) | 70 |
| Until the proof starts | 9 (13); 11 (12) | 17 (18); 19 (79) | 14 (14) | 3 |
| Proving | 88 (93); 102 (118) | 65 (92); 78 (129) | 51 (82) | 27 |
| Until a quorum has verified it | 43 (64); 59 (58) | 54 (55); 52 (90) | 38 (53) | 23 |
| Until it has the QC and has signed | 4 (4); 1 (1) | 0 (0); 0 (0) | 0 (0) | 3 |
| Until the first certificate | 21 (21); 27 (26) | 29 (31); 30 (32) | 26 (30) | 32 |
| Until the receipt | 26 (**307**); 29 (**316**) | 27 (63); 28 (44) | 22 (71) | 8 |
| p50 and p99 | 251, 519; 301, 593 | 246, 354; 262, 481 | 204, 284 | |

**The p99 gained from the second validator's receipt.** The median gained little: smaller proofs saved 23 ms, and distant provers and busier collectors took most of that back.
With 33 faulty, the settled p99 was 1.38 s for a crash, 1.44 for junk and 2.39 for collusion, whose slowest transfer fell from 6.9 to 3.4 s. The first two were worse than in the third table.

### Fifth table: commit c568da6e on 400 validators

Do merged forwards and pipelined rounds, which matter most there, hold on the full bed? Without faults they do. Between two runs with a p99 of 437 and 434 ms, d8d52e02 had 966, with the first one's placement.
For each height of the first run, the ms from its cut, as the median over heights (and p99):

| Stage | Half | 90% | Last |
| --- | --- | --- | --- |
| Has the batch | 36 (64) | 53 (95) | 309 (18,399) |
| Has its QC | 99 (174) | 118 (194) | 679 (18,405) |
| Has verified its proof | 119 (230) | 155 (256) | 905 (20,856) |
| Has its finality certificate | 178 (277) | 197 (311) | 750 (18,405) |
| Has finalized it | 186 (289) | 238 (354) | 1,144 (21,482) |

Per batch, the median voter computed for 8 ms in jobs, 8.5 on the replica thread and 3 on the peer threads, was on disk for 14, and those threads waited 32 ms for a core; the worst voters' waited about 300.

- **The slowest validators no longer keep up.** In the second table the last one was 0.5 s behind, and now it is 1 to 2 s and once 21. The pace follows the quorum, and nothing tells it of those outside.
- **Every fault row is worse than in the first two tables**, on hosts whose 90th percentile lost 1.3 to 1.7 vCPUs instead of 0.2 to 0.7: 2.18 s for a crash, 2.06 for junk, and 7.2 for collusion.
  With 133 crashed, the typical transfer waited 409 ms for the last needed check of its proof, 224 more for the QC and 116 for the certificate, at only 7 batches a second.
- **Collusion broke G2.** The faulty leaders stayed for 5 and 4 s, and the backlog then took 10 s. Their honest successor lost its term after 13 s, mostly by the `finality` timer.
  The median validator finalized a height 670 ms after it had the certificate, which suggested late proofs. [The trace](certificate-gaps.md) showed missing certificates instead. The simulator shows such a replacement on 1 of 4 seeds since [the timers became shorter](allowances.md).

## The fifth question

Every run so far had four sites, jumbo frames and no loss. Does the broadcast hold on 8 sites with round trips of up to 100 ms, an MTU of 1,500, 0.1% loss, and a tenth of
the validators on 100 Mbit/s? One machine lacks the cores for 100 validators at 30,000/s, with or without network namespaces.

It holds, but misses the target of 500 ms. Two runs of the fourth table's build on 104 validators had a p50 of 376 and 438 ms and a p99 of 658 and 994, with no leader replaced.
A quorum verified a proof after 109 and 127 ms instead of 38, and the hosts lost a median of 0.75 vCPU. The broadcast has at most four parts, so each spans two sites here; that was not isolated.

## The sixth question

With 133 crashed, 400 validators had a settled p99 of 2.2 s, against 0.74 s for 0bff64b4 on quieter hosts. Is that the hosts, pipelined rounds, or the three later changes to a voter's
scheduling? The simulator shows no difference, so only the same real hosts can tell. Three quarter beds each run four builds, in rotated order.

The hosts had AVX2 and were quieter. Each cell has the p50 and p99 in ms from 5 s after 33 validators crashed, and the vCPUs that the worst 4-vCPU host lost.

| Build | First bed | Second | Third |
| --- | --- | --- | --- |
| 36d7dfb1 | 441, 2,728; 1.4 | 351, 563; 1.0 | 457, 735; 1.3 |
| c568da6e | 456, 984; 0.6 | 510, 954; 2.0 | 679, 1,458; 2.0 |
| That, with serial rounds | 457, 970; 0.8 | 366, 602; 0.7 | 1,254, 2,668; 2.0 |
| That, without the time slices, the inline certificate checks and the skipped votes | 407, 680; 1.1 | Void | 549, 1,046; 1.9 |

**This does not settle it.** One host's steal moves a run more than any build does, so nothing was reverted. But the new median was higher on all three beds, and a typical proof took 156 to 174 ms instead of 112 to 124,
although its batches were mostly smaller. The last variant was better on both of its beds. [The traces](slow-voters.md) explain the proofs, and decide on those three changes.

The void run was the test bed's fault. `devnet` was still waiting for its validator 31 when the bed killed that one, so it stopped the host's other validator too, and 34 were absent.

## The seventh question

The traces of the fifth table showed three causes: all keepalives of 400 validators left at one instant, colluding collectors leaked certificates with gaps, and slow rounds turned pipelining off.
The first two need 400 validators, and all need hosts with unequal steal. Do their fixes hold on the full bed, and what is then the largest step of each fault row? And do full grant tables raise the p99 with 400 members?

### Seventh table: commit bb9e4ff9 with rounds that stay pipelined under a slow voter

That last change did not land, because it replaces honest leaders in three simulated tests. The hosts had AVX-512. The median 4-vCPU host lost 0.2 to 0.3 vCPU and the 90th percentile 0.8 to 1.2.
Two hosts took three to four times as long to check a proof as the others, in every run. Each case ran once, every replay agreed, and no honest leader was replaced.

| Case | p50 and p99, ms | Slowest, s | Where the time went |
| --- | --- | --- | --- |
| Steady | 284, 699 | 1.3 | The slowest 1% waited 465 ms for the cut. The leader had 2 vCPUs, and its host was 77% busy or stolen |
| The same with 256 locks for each member | 264, 358 | 1.0 | Another leader. A voter had 481 MiB instead of 418 |
| 133 crashed | 802, 1,522 | 2.0 | The validators of those two hosts were last most often. The stall every 667 ms is gone |
| 133 sending junk proofs | 1,227, 2,105 | 7.0 | The same validators, one of which also aggregated |
| 133 colluding | 611, 3,389 | 6.3 | The two faulty leaders left 4 and 6 s after the onset, and p99 stayed over 2 s for 9 s more |

The leader of the first run used 0.92 core against a voter's 0.69. Per batch, its replica thread ran for 12.5 ms and waited 14 for a core, and its peer threads waited 19. In each spike it
learned of a QC up to 190 ms after the median validator, so the leader's own host, not the quorum, held up the cuts. The spread between two leaders on one bed is larger than any gain of the last two tables.

## The eighth question

What does the release itself achieve? The settlement, 300,000/s for 2 minutes and requests of one transfer need more cores than one machine has, so they run on a quarter of the large bed, with 32 machines of 8 vCPUs.
The row for 8 sites follows. The full small bed runs last, alternately with d8d52e02. In the seventh table, small validators were still running an aggregation job from before the load, so the load now starts 80 s after the validators.

[The release's figures](release-figures.md) answer it.

## The ninth question

The last full table has only the means of the slowest 1%, who lost most at the two ends, and no profile. What do the clients, a voter and the leader compute among 400 validators, and which step
holds the slowest transfers and the worst member today? The linger, the forwards and the frames all grow with the number of validators, so a quarter of the bed cannot show it. One run of 45 s on the small bed, with `perf` on a few hosts for 8 s.

### Ninth table: commit f703c747

One run on AVX-512 hosts, measured from second 8, whose replay agreed. A 4-vCPU host lost a median of 0.10 vCPU to steal, the 90th percentile 0.8 and the worst 1.9. The leader had 2 vCPUs in an inner site.
**p50 was 231 ms and p99 322, or 1.7 times the limit of 190. The worst member's p99 was 712 ms.**

**This run has a flaw.** The delays between the sites were set 5 s after the validators had started, so all four sites had adopted one label, and labels never part again. Shards then crossed the wide area twice:
the leader's own site had a batch after 52 ms, and the farthest after 34. So the broadcast steps are too long here, and a later run must not count their fall as a gain.

| Step, ms | Typical | Slowest 1% | Limit |
| --- | --- | --- | --- |
| Until its validator has it | 17 | 28 | 26 |
| Until the cut | 38 | 80 | 70 |
| Executing and proving | 58 | 70 | 30 |
| Until a quorum has verified the proof | 61 | 69 | 23 |
| Until it has signed | 3 | 3 | 3 |
| Until the first certificate | 31 | 31 | 32 |
| Until the client has verified the receipt | 21 | **122** | 8 |

| ms from the cut, as the median over heights (and p99) | Half | 90% | Last |
| --- | --- | --- | --- |
| Has the batch | 53 (65) | 81 (95) | 210 (561) |
| Has its QC | 105 (120) | 121 (143) | 498 (891) |
| Has verified its proof | 113 (150) | 135 (181) | 560 (1,196) |
| Has its finality certificate | 165 (198) | 175 (212) | 553 (956) |
| Has finalized it | 172 (206) | 195 (238) | 765 (1,470) |

| A voter's ms per batch, of 35 | Median | 90% | Worst |
| --- | --- | --- | --- |
| Computing: the replica thread | 8.3 | 9.5 | 10.8 |
| Computing: jobs | 7.4 | 9.1 | 11.5 |
| Sending and receiving: the peer threads | 3.0 | 3.5 | 4.3 |
| Runnable, waiting for a core: those threads | 15 | 37 | 80 |
| On disk: the voting log and the history | 12 | 28 | 43 |

| The member's validator lost, vCPUs of 4 | Share of the transfers | Share of the slowest 1% | p99, ms |
| --- | --- | --- | --- |
| Under 0.3 | 68% | 13% | 291 |
| 0.3 to 1 | 25% | 16% | 315 |
| Over 1 | 7% | **71%** | 479 to 603 |

- **The tail is the member's own starved validator,** although the client also asks a second one. Those transfers lost 140 ms after the first certificate, and 50 before the cut.
- **The load hosts were 72% idle,** so the 99 ms before the validator in the release's table were their steal.
- **A voter's replica thread computes more than its jobs.** Its largest symbols are BLS arithmetic and the table of ordered request ids. The jobs' largest is the decompression of Ed25519 points.

So the work goes first to the client's way around a slow validator, and then to a voter's CPU time, which decides how many validators a given steal starves.

## The tenth question

Catching up, state sync, a client's route and a voter's memory have changed, and were measured in the simulator and on one busy machine. Do they hold when a whole site is cut off or wiped at the peak load, and after a power loss of all?
One machine lacks the cores for that load beside 25 validators that catch up. A quarter of the bed runs these faults for 4 minutes first, while there is time for fixes. The full bed then runs five faults for 12 minutes,
because the shares of each peer's budget shrink with the number of validators. A quarter of the large bed takes 100,000 single requests a second.

### The quarter bed: commit 2896143a

100 validators on AVX-512 hosts saved all 7.5 million transfers of 250 s. Eight validators' final balances were equal; this run was not replayed.

| Fault | Clients' p99, as the worst second of any load host | Validators |
| --- | --- | --- |
| All lose power | As before 7 s after the start | The restarted leader resigned, and its successor stayed |
| 25 are cut off for 30 s | 280 to 340 ms from 5 s on | Ready after 8 s at the median, and 18 s on one starved host |
| 25 lose their disks | Five seconds of 635 to 948 ms, as members returned to their validators | Ready after 15 s at the median, and 21 s at most |

Offered 100,000 single requests a second, that build refused the excess, but two honest leaders with 2 vCPUs were replaced. [The leader's fair queue](member-window.md) was the cause.
Commit eee6e673 then kept its leader for 45 s, saved 38,500 a second, refused the rest within 4.3 s and passed the replay. The first bed, with other processors, had saved 43,000 to 50,000. Neither bed's capacity was measured apart from the overload.

### Tenth table: commit 2de55d0c against 798aa2b0

400 validators, and **every host had AVX2 only**, so the ninth table is not comparable. Six runs of 25 s alternated, and every replay agreed. Each leader had 2 vCPUs. Its site follows from the genesis, and was not chosen.

| Build | Leader's site; idle vCPUs of its 4 | p50, p99 and the worst member's p99, ms | Slowest 1%: until the cut; proving; until a quorum has verified; after the certificate | The worst host's steal, vCPUs |
| --- | --- | --- | --- | --- |
| 798aa2b0 | Inner; 0.63 | 300, 402, 455 | 151; 94; 57; 35 | 1.1 |
| 2de55d0c | Outer; 0.96 | 261, 393, 702 | 98; 78; 116; 35 | 2.0 |
| 798aa2b0 | Inner; 0.60 | 296, 445, 510 | 237; 85; 50; 27 | 1.9 |
| 2de55d0c | Outer; 0.62 | 330, 546, 694 | 283; 123; 55; 35 | 2.0 |
| 798aa2b0 | Outer; 0.92 | 270, 362, 567 | 132; 90; 51; 43 | 1.6 |
| 2de55d0c | Outer | 250, 342, 406 | 94; 107; 71; 40 | 1.2 |

**Without faults, the changes together gained nothing measurable.** p99 follows the idle time of the leader's host, and not the build. The ninth table's 122 ms after the certificate are absent from both builds here,
so these runs do not show what the limit on secondary calls was worth. The limit on these hosts is about 210 ms, and the runs took 1.6 to 2.6 times that.

| Third new run: ms from the cut, as the median over heights (and p99) | Half | 90% | Last |
| --- | --- | --- | --- |
| Has the batch | 32 (41) | 47 (60) | 228 (606) |
| Has its QC | 88 (106) | 101 (125) | 544 (1,327) |
| Has verified its proof | 124 (170) | 142 (191) | 802 (1,329) |
| Has its finality certificate | 168 (214) | 180 (229) | 616 (1,396) |
| Has finalized it | 176 (224) | 193 (245) | 1,096 (1,526) |

In the first new run, the median voter computed for 19 ms a batch in jobs and on the replica thread, and for 3 on the peer threads. Those threads waited 19 ms for a core, and it was on disk for 13.
The last validator finalized 1.0 to 1.1 s after the cut in all three new runs, against 0.4 to 0.9 s in the old ones. More batches a second or more steal may explain that; it was not traced.

### Twelve minutes with faults

[The manual](../docs/performance.md#results) has the figures. The ledger saved 21,365,437 of 21,600,000 transfers, and clients refused the others in the power loss and the partition of two sites. The replay equalled the balances of all 20 validators that were read, and no process exited by itself.

- **Catching up works, but a cut-off site misses its 10 s.** Each of the 333 outages took one state sync. The wiped validators were all ready after 34 s; an earlier run of 798aa2b0 left six behind after 110 s.
- **No lagging validator complained of an overdue report,** against 392 such complaints in that run. A site's absence no longer shows at its clients: two seconds at two load hosts exceeded 600 ms, by at most 26.
- **The power loss got worse for G2.** Two leaders lost their terms after 4.3 and 2.0 s, by 719 complaints of overdue reports; that run had one resignation. Their hosts had 0.3 idle vCPUs, and spent 1.3 to 1.6 on niced work, which is probably aggregation or a prover's warm-up.
  Whether the window, the credits or the slower processors cause this is unknown.
- **Links were still paused,** at 22 validators, against 660 warnings. Most pauses fell in the backfill after the wipe. The harness had dropped the lines that name the peers.
- **Voters' memory levels off** at a median of 448 to 494 MiB. For a minute after the restart, over a tenth held 1.5 GiB, probably for warmed-up provers.
- **A crashed third** had a p99 of 1.2 s. It spared the leader and took whole machines, so it is not the earlier case of 4.4 s.

### Fault rows of all changes together

Simulated, with `case CASE --validators 16 --large-machines 8 --requests 100 --steal 100 --library-clients --duration 20 --seeds 48`. Each cell has f703c747 and then 4bd395a1. The clients' model changed with the library.

| Case | Median settled p99, ms | Longest wait, s | Seeds that miss G2 | G3 | P8 |
| --- | --- | --- | --- | --- | --- |
| `crash` | 1,000; 926 | 2.3; 2.1 | 0; 0 | 13; 16 | 0; 0 |
| `junk-proofs` | 939; 958 | 6.0; 3.4 | 0; 0 | 11; 15 | 6; 0 |
| `colluding` | 905; 963 | 5.1; 4.0 | 0; 0 | 2; 1 | 4; 5 |
| `flood` | 937; 951 | 13.6; 5.9 | 1; 0 | 13; 14 | 5; 5 |
| `stall` | 493; 495 | 5.3; 5.2 | 0; 0 | 0; 0 | 0; 0 |

The longest waits fell. G3 is missed on 46 runs instead of 39, which 48 seeds cannot tell from chance. With 400 validators, one of four seeds of `colluding` now replaces an honest leader, against none.

### What stands in the way of 300 ms

1. **A leader with 2 vCPUs.** Per batch it computes for 33 to 37 ms, and batches come every 35 to 39 ms. With under 0.7 idle vCPUs on its host, the slowest 1% wait 150 to 280 ms for the cut. [Its largest cost](voter-cpu.md) is the requests' signatures, which it must check.
2. **The proof on AVX2.** A typical one takes 71 to 84 ms, against 48 with AVX-512, and the circuits are frozen.
3. **With a third absent, the slowest honest machine.** [The timers cannot help](delay-and-honest-leaders.md).

### One machine became slower

In [five alternating pairs](../docs/performance.md#results) with equal CPU steal, commit 3484a4d6 had a p99 that was 20 to 49 ms higher than that of 798aa2b0, every time. In the three pairs without steal, the worst second of the first 10 s had
349, 300 and 299 ms against 324, 219 and 227, and the last quarter a p99 of 235, 197 and 191 ms against 207, 206 and 214. So most of the loss is beside the genesis proof, while provers are cold.
The allocator, the aggregation's throttle and the leader's wait for a prover all changed, and each had seemed free within the noise of three pairs. An earlier series of four pairs had too unequal steal to show anything.

## One machine, by commit

Five pairs had shown a p99 that was 20 to 45 ms above that of 798aa2b0. Two later benchmarks on quiet machines with AVX-512 looked for the commit: four validators, 2 million accounts, 30,000 transfers/s, and the builds in turn.

| Build | p99 of a new ledger's first 15 s, five runs, ms | Median |
| --- | --- | --- |
| f703c747, before the work on speed | 205, 225, 215, 226, 205 | 215 |
| 07736859, catching up | 219, 219, 212, 220, 232 | 219 |
| 37f1dac3, memory and aggregation | 260, 224, 242, 259, 238 | 242 |
| d905d7ab | 234, 244, 245, 237, 238 | 238 |
| 31b53328, the wait for a fast prover | 236, 225, 224, 239, 216 | 225 |
| c2ec05a7 | 220, 228, 229, 241, 226 | 228 |

| Build, four runs | First 15 s | The next 25 s | Cores in those |
| --- | --- | --- | --- |
| 798aa2b0 | 240, 209, 256, 212 | 216, 212, 191, 235 | 16.0 to 17.9 |
| c2ec05a7 | 234, 222, 227, 228 | 197, 224, 195, 212 | 15.8 to 16.6 |
| That, with the allocator's large pages | 237, 220, 238, 230 | 193, 203, 204, 195 | 15.1 to 17.5 |

- **A running ledger is no slower.** Its medians are 204 ms against 214, with overlapping ranges.
- **A new ledger has one slow second earlier.** The worst second of its first five had a p99 of 268 to 291 ms in eight of nine runs, against 193 to 244 for the two earlier builds, which often had such a second in the next five.
  Fifteen seconds hold 175 batches, so one slow batch sets their p99. What delays it was not traced.
- **Two guesses were wrong:** the wait for a fast prover, and the allocator's pages. The step at 37f1dac3 did not appear when fe9de24e and 91d23591 were compared alone, with medians of 238 and 239 in five pairs.

## The eleventh question

The run of 12 minutes missed three aims: two honest leaders lost their terms after the power loss, honest links were paused, and a site that was cut off needed 13 to 17 s.
Each now has a fix that only the simulator or a unit test has shown. Do they hold on 400 real validators? The same five faults run again on the full bed, because the budgets and the number of reports depend on its size.
Then a quarter of the large bed takes rising rates of single requests, which gives the capacity that the earlier overload lacked.

### Twelve minutes at c01fc346

400 validators, all on AVX2. [The manual](../docs/performance.md#results) has the figures. The ledger saved 21,398,373 of 21,600,000 transfers, and one load host's clients refused the others in the power loss and the partition of two sites.
The replay equalled the balances of all 20 validators that were read, and no process exited by itself.

- **The successor kept its term after the power loss,** with no complaint of an overdue report. It was the validator that had lost its term first in the earlier run, and it got 614 notices instead of 11,142.
  The only other change of leader followed the partition in which no side had a quorum.
- **No status showed a paused link,** against 22 validators that logged one before.
- **The cut-off site still misses its 10 s,** with a median of 13.7 s, as before. The earlier request for a sync gained nothing that this run shows. [The rest is CPU time](bugs/first-state-sync-asks-only-the-cut-off-site.md).
- **Four validators were far later than the others.** They were the pairs on two hosts that lost 1.6 and 1.9 of their 4 vCPUs to steal, and needed 44 to 60 s. A third pair, with little steal, needed 45 s after its wipe.
- **Without faults, p99 was 407 ms under the first successor, and 468 ms under the second,** whose host had 0.7 idle vCPUs. The earlier run had 394 ms on other hosts, and no run alternated with this one, so it shows neither a gain nor a cost.
- **The median validator's memory stayed under 500 MiB,** and from the eighth minute on four in five were under 490. About a tenth hold a prover.

### Single requests and 30 million accounts at c01fc346

A quarter of the small bed, not of the large one, on AVX-512. Each row is a new ledger, whose leader had 2 vCPUs and kept its term. Every replay agreed.

| Offered requests a second | Saved | The leader's host: idle and stolen vCPUs of 4 |
| --- | --- | --- |
| 30,000 | 25,200 | 0.6; 0.2 |
| 38,000 | All | 1.0; 0.1 |
| 46,000 | 19,200 | 0.5; 0.4 |
| 60,000 | 26,300 | 0.3; 1.3 |
| 100,000 | 34,800 | 0.5; 0.2 |

**The leader's host decides the capacity,** so these rows cannot give the share that survives an overload. One more ledger therefore took 20 s each of 20,000, 26,000, 32,000, 38,000, 44,000 and 50,000 a second, and then 60 s of 100,000.
It saved 19,700, 19,300, 17,400, 17,900, 21,300 and 19,200, and then 22,500 to 23,100. So the throughput does not collapse. The latest refusal came after 5.01 s, which is the clients' limit of 5 s and their timer's delay.
These capacities are below the 38,500 to 50,000 of earlier beds. No earlier build ran on these hosts, so a cost of the changes to reports is not excluded.

With 30 million accounts and 30,000 transfers a second, three validators were wiped after 140 s. Two with 2 vCPUs were ready 35 and 38 s after their start, and one with 8 in another site after 43 s.
The first pass of each sync took 29 to 34 s, and a second one under 5. All 7.8 million transfers were saved, with a p99 of 0.9 s. This run was not replayed.
