# Ranking provers and sizing batches

All figures are simulated, in ms. *W* is `case --validators 100 --weight 4 --leader small`, and *S* is `case --validators 16 --large-machines 8 --requests 100`.
Two figures with a slash are the median and the worst seed.

## Problem

On 400 real validators, p99 was 840 to 1,180 through a uniform burst to 90,000 transfers a second. The target is 600.
Load slowed the provers that the leader had measured and not the others, so small machines seemed best, and got full batches and retries.

## First version (056fae2)

This section is taken from the commit messages. No figures of its single changes were kept.

- A prediction is relative to the pool, so load does not change the ranking. A batch waits for a prover within twice the best time.
- An unmeasured prover runs beside a trusted one. A later batch's proof hastens a retry. Any failure adds a second prover for 30 s.
- V4 limits only unused proofs, so the nearest provers work without a pause, and a leader that assigns everyone gets under 4 proofs a batch.
- A batch is cut as soon as it fills the preferred size class, and grows only with the backlog.

One late prover at the start then doubled the proofs for 30 s: up to 2.29 a batch with no faulty prover.

## Second version

Only an invalid proof or a change of leader starts those 30 s. A late prover with a short record adds a backup only while it is late.

| Case | Seeds | First version | Second |
| --- | --- | --- | --- |
| W `burst --uniform-keys`: p99 before it | 2 | 631, 672 | 578, 673 |
| The same: p99 in it | 2 | 768, 777 | 775, 795 |
| The same: proofs a batch | 2 | 1.25, 2.08 | 1.18, 1.27 |
| W `junk-proofs` with a faulty leader: longest wait | 1 | 4,109 | 3,638 |
| W `crash`: longest wait; p99 before it | 1 | 1,740; 772 | 1,553; 875 |
| S `colluding`: longest wait | 12 | 2,921 / 4,314 | 2,775 / 3,165 |

The second column of figures also has the shorter period of L4. So the burst is no faster, and takes fewer proofs.

### When a batch takes the next size class

A class holds about 2.4 times as much as the one below, and takes twice as long. One such batch delays every later height, while a remainder waits only 45 ms.

| A batch must hold this share of the backlog | Drain of S `stall`, 24 seeds | p99 of circuit 1 at 100 validators, worse of 2 seeds |
| --- | --- | --- |
| 75% | 1,641 / 2,120 | Not measured with the same settings |
| 50% | 1,546 / 1,856 | 1,215 |
| 35% | 1,506 / 1,866 | 1,555 |

The code aims at half and accepts three quarters of that. Both p99 figures are from before the repair of [false loss reports](backlog-recovery.md).

### The interval under delayed votes

A proof of circuit 1 has 400 kB, and relaying 16 a second nearly saturates 2 vCPUs. Rounds stay short then, so their duration, which the first version used, shows nothing.
The time `c` from a proof's broadcast to its certificate does.

| Interval | p99 of circuit 1, 2 seeds | p99 of W `burst`, 2 seeds |
| --- | --- | --- |
| Half a round | 1,410 (1 seed) | 768, 777 |
| 0.35 `c` | 944 (1 seed) | 923, 1,075 |
| 0.25 `c` | 895, 1,179 | 736, 850 |
| 0.5 (`c` - 125) | 896, 1,241 | 736, 850 |
| 0.8 (`c` - 170) | 797, 900 | 736, 850 |

The last three bursts lasted 4 s, and the others 6 s. The code has the last form, with `T`/6. A plain 0.35 `c` pushed a burst into the next size class.

### Untrusted provers

A new leader's trusted provers are soon busy with the backlog. The next batch then went to one untrusted prover, and a faulty one cost 0.5 to 1.1 s.

| Longest wait under collusion, 12 seeds | Circuit 2, S | Circuit 1, 16 large machines |
| --- | --- | --- |
| One prover | 3,025 / 3,544 | 3,525 / 3,950 |
| A backup for one without a record | 3,112 / 3,473 | 3,317 / 4,003 |
| Three provers, if idle | 3,084 / 3,454 | 3,292 / 4,034 |
| And the batch waits if fewer are idle | 2,874 / 3,466 | 3,049 / 4,093 |
| And three for any with under 4 proofs (chosen) | 2,852 / 3,425 | 3,060 / 3,966 |

Waiting gains most. No option improves the worst seed of circuit 1, where a prover delivers one proof and then takes a full batch alone.

## What limits a burst

In W, a batch of 4,500 uniform transfers takes 230 to 350 from its assignment to its proof, and 190 more to its certificate. A client adds up to 100.
The scheduler can shorten none of these. The model's prover is the one from before [sumcheck-speed.md](sumcheck-speed.md), and so about 1.5 times as slow as the real one.
