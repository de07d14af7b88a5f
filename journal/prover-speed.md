# Prover and verifier speed

## Problem

Proving is the largest part of a transfer's latency and CPU cost. The target is 250 core-µs per transfer at 7,500 per
batch, and 5 ms to verify. With Plonky3's prover the batch circuit took 284 core-µs.

All figures are from a 32-core Zen 5 virtual machine that other work loaded heavily (load average 20 to 290). Its cores
appear to be hardware threads: the same loop runs at full or at half speed from one second to the next. Versions were
therefore run at the same time or alternately, and "idle core" means the minimum of many short samples.

## Roofline

Measured with assembly loops: 3.05 to 3.4 GHz, four 512-bit operations a cycle, of which two may be multiplications (integer,
IFMA or floating-point), and one store a cycle. A modular addition on 32-bit lanes is three operations.

The batch of 7,500 has a table of 2^16 rows and 317 columns, extended four times.

| Work | Count | Operations each | Bound at 3.2 GHz |
| --- | --- | --- | --- |
| Poseidon2 for the Merkle trees, 32-bit lanes | 14 million | 8,200 per 16, so 40 ns | 570 ms |
| The same on 64-bit lanes | 14 million | 2,900 multiplications per 16, so about 29 ns | 410 ms |
| Butterflies of the extension | 67 million vectors | 19 | 100 ms |
| Constraints, LogUp, openings, FRI | | | about 60 ms (estimate) |

So the bound is about 570 ms, or 76 core-µs per transfer, on a core with no busy sibling. Hashing dominates, and the proof
format fixes the number of hashes.

## Results

`prove_batch --accounts 2000000 --skew 0.99 --repeats 5`, one thread, `MIMALLOC_PURGE_DELAY=-1`. Three runs of each version,
all four versions at the same time, at a load average over 200. Proving includes the trace.

| Version | Core-µs per transfer | Verify, ms | Gain by itself |
| --- | --- | --- | --- |
| Plonky3's prover, our Merkle verifier | 277, 284, 290 | 4.8, 5.2, 5.7 | |
| Column-major prover | 185, 188, 198 | 4.9, 5.5, 5.5 | 34% |
| SIMD transposition, prefetching, fused linear combinations | 178, 183, 188 | 4.6, 4.8, 5.0 | 3%; 12% of verifying |
| Poseidon2 on 64-bit lanes, finer hashing tasks | 151, 156, 161 | 3.6, 3.8, 4.3 | 15%; 20% of verifying |

That is twice the bound, on contended cores. The user time now divides into hashing 56%, the extension 16%, and about 25 parts
of under 3% each. The cost is memory: the benchmark's peak rose from 725 MB to 843 MB.

On 8 threads, in three alternating runs with 17 to 70 runnable threads on the machine:

| Transfers | Plonky3's prover, ms | Ours, ms |
| --- | --- | --- |
| 1 | 27, 36, 43 | 18, 21, 23 |
| 3,000 | 209, 230, 349 | 156, 167, 191 |
| 7,500 | 404, 407, 554 | 269, 323, 332 |

That is a speed-up of only about 4. The scheduler's statistics show the cause: in the two longest phases the threads were
running or waiting for a core for about 90% of the time, and the same work took 30 to 40% more CPU time than on one thread.
Scaling on an idle machine was not measured.

## Column-major prover

The library stores rows and bit-reverses them, so hashing and constraint evaluation gather each vector lane by lane, and LogUp
runs on scalars. Our prover stores each coset of each column contiguously, in natural order. These parts were added together, and
were not measured apart:

- A column of 2^16 rows fits in the L2 cache, so its five transforms touch memory once. The coset shift is in the twiddle
  factors, and nothing is ever bit-reversed.
- Merkle siblings and FRI pairs are rows `r` and `r + n/2`, so both are lane-wise operations.
- LogUp fractions are computed with SIMD from a compiled expression list, with one inversion per 256 rows.
- The openings are combined on one coset and then extended, instead of being combined on all four.

With one thread it yields the same bytes as the library's prover, and tests check that. The verifier and the transcript are
still the library's, so a bug here cannot make a false proof pass.

On the test circuit of 2^17 rows it took 1.6 s against 3.3 s. The first comparison said 4.4 s for the library, which
included page faults: on this machine the first touch of 500 MB costs 1 to 2 s. A prover must keep its freed memory.

## Poseidon2

Nanoseconds per permutation, 16 at a time. The library takes 53 to 63 on an idle core, depending on the clock, and 85 to 100
when the sibling thread is busy.

| Attempt | Ours, library (idle core) | Outcome |
| --- | --- | --- |
| Exact double-precision arithmetic, 6,000 operations per 16 | 59, 53 | Slower |
| The same, instructions ordered by hand, two partial rounds per pass | 53, 59 | Slower than the library on a busy core. Dropped |
| 32-bit lanes, several states per pass, paired recurrence (commit ff30961) | 56, 62 | 3% at the median. Dropped |
| The same, S-boxes interleaved with another state's linear layer | 56, 62 | No gain |
| 64-bit lanes with IFMA, paired recurrence | 44, 63 | |
| The same, next S-box computed in the current partial round | 43, 58 | **Kept** |
| Scalar code with lazy reduction, for single permutations | 943, 997 | Dropped |
| The IFMA code on one lane, for single permutations | 500, 960 | **Kept** |

Wrong guesses:

- We took the library's gap to its bound for stalls at round boundaries. But its S-box alone, in an assembly loop, takes 7.4
  cycles where the multipliers allow 6, and no ordering of instructions closed much of the gap. Only fewer operations helped.
- Doubles looked 27% cheaper on paper. S-boxes use only the multiplier ports and linear layers only the adder ports, and the
  two phases did not overlap. Fused multiply-adds overwrite an operand, so copies took the saved instruction slots.

What worked: on 64-bit lanes an addition is one instruction on any port, and a Montgomery product is three IFMA instructions
if the low halves are made to sum to `2^52 - 1`, which never carries. The internal layer's diagonal has six pairs `d, -d`, and
each pair needs one update a round instead of two. Batching more than one packed state gained 3%, and was left out.

This code executes more instructions than the library's, though fewer that need an arithmetic port. With a fully busy sibling
thread its gain shrinks to about 5% (81 against 85). It has not been timed on Intel processors.
`cargo run --release -p silverbrook-stark --example permutation` compares the two.

## Wall time on 8 threads

On a cluster, one proof was half of a transfer's latency, and seemed to use 5.4 of 8 vCPUs. The guess was that serial phases
were to blame. Timers between the phases, for 3,000 transfers (2^15 rows) on an otherwise idle Zen 3 machine, say otherwise.
These are the median of three runs after the first change below, in ms:

| Phase | 1 thread | 8 threads | Speed-up |
| --- | --- | --- | --- |
| Operation and leaf tables | 1.0 | 1.2 | none |
| Hashing the batch's trees | 9.5 | 6.1 | 1.6 |
| Expanding the tree table | 19 | 3.4 | 5.7 |
| Main extension | 153 | 24 | 6.4 |
| Main commitment | 706 | 115 | 6.1 |
| LogUp trace and commitment | 121 | 21 | 5.7 |
| Quotient and commitment | 133 | 23 | 5.7 |
| Openings | 28 | 7.5 | 3.7 |
| FRI rounds | 29 | 7.4 | 3.9 |
| Queries and encoding | 2.4 | 2.2 | 1.1 |

The main commitment has no serial part and still gains only 6.1, presumably because vCPUs share cores. Against that ceiling
all other phases lose about 15 ms of 210. Grinding averages 2 to 4 ms on 8 threads, so its variance does not matter either.
**The time is work, not idleness**, and only fewer rows or a lower blowup would cut it by much.

| Change | Gain by itself |
| --- | --- |
| The tree table is expanded straight into SIMD lanes; a Merkle block waits only for its children; threads take blocks from a queue; the class is found by sorting (72c4440, f5afe6d) | Zen 3, 8 threads: 143-155 to 118-122 ms at 2^14, 249-264 to 211-233 at 2^15, 452-475 to 400-432 at 2^16. None on one thread, where hashing each node twice costs what the transposition did |
| Subtrees instead of levels as tasks (af74070) | Trace on 8 threads: 10-11 to 7-9 ms, in different series of runs |
| Poseidon2, below | 6% of hashing with AVX-512 IFMA |

All together against 250bf7f, three alternating runs each, 8 threads, in ms:

| Transfers | Zen 3, before | After | Zen 5 at a load of 60 to 90, before | After |
| --- | --- | --- | --- | --- |
| 1,200 | 132, 126, 118 | 113, 122, 100 | 90, 112, 94 | 86, 99, 85 |
| 3,000 | 218, 228, 201 | 205, 220, 205 | 185, 181, 177 | 125, 151, 152 |
| 8,000 | 398, 441, 381 | 400, 446, 380 | 288, 306, 322 | 279, 225, 250 |
| 16,000 | 746, 903, 729 | 769, 777, 741 | | |

The second Zen 3 series shows less gain than the first, and none from 2^16 up. The gain is largest on the busy machine,
where a barrier waits for a preempted thread. On one Zen 5 thread 3,000 transfers went from 634, 712, 697 ms to 550, 652, 538.

### A second attempt at Poseidon2

Nanoseconds per permutation, all versions in one process, as the 10th and the 90th percentile of 4,000 short samples. Those
are about an idle and a busy sibling thread.

| Attempt | Ours, before | Outcome |
| --- | --- | --- |
| Round constants in the S-box's accumulator, small factors reduced once in five updates, sums in the product's accumulator: about a fifth fewer operations in the partial rounds | 47 and 95, against 45 and 100 | No gain alone |
| That, and four S-boxes interleaved by inline assembly | 46 and 101, against 45 and 110 | Full rounds 15% faster |
| Eight S-boxes interleaved | 51 and 106 | Too many registers |
| Partial rounds ordered by hand, in two ways | 46 to 49 and 106 to 110, against 47 and 111 | No gain |
| One state at a time | 63, against 45 | Bound by latency |
| Four interleaved, and the partial rounds on a local copy of the states | 41 and 95, against 44 and 101 | **Kept** |

Wrong guess: that the instruction count was the limit. Assembly loops show that register copies beside IFMA are free. The
local copy mattered because inline assembly stops the compiler from keeping memory in registers.

## Verifier

The library's verifier hashes one Merkle node at a time, which took 19 ms in an earlier study. Ours hashes one tree level
of all queries together. It also skips the symbolic evaluation of the tables, which the library repeats on every call to
find a degree that the key already has. The profile is now flat: after hashing, the largest parts are the transcript and the
library's FRI folding.

## Not done

- A sponge of width 24 would save an estimated 20% of the hashing, but needs a second permutation table in the recursion circuit.
- Shoup multiplication would cut a butterfly from 19 operations to 15, an estimated 3% of the total, with unsafe code per target.
- The tests pass with AVX-512, AVX2 and no SIMD. NEON uses the same portable code, but was not compiled.
