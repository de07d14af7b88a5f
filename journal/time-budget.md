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
