# Proving beside other threads

## Problem

A class 3 proof has 312 parallel steps, each with a barrier. On a loaded machine it took twice as long as with its threads pinned to the same cores.
The guess was that the barriers wait for threads that were preempted, or whose vCPU was stolen.

## Method

Separate runs differed by a factor of two, and ranked the variants at random. So one process switched the variant before each proof, in a random order.
A figure is the median of 40 proofs of 1,200 transfers, in ms, on Zen 5. Other work kept the load average at 60 to 170 on 32 vCPUs, so only figures in one row compare.
The 4 threads had 4 vCPUs and a niceness of -20. The 8 threads had all vCPUs and no priority.

## Results

| Case | Before | Always yield | Sleep after 50 µs | Poll for 2 ms | Tasks of at least 20 µs | 12 tasks a thread |
| --- | --- | --- | --- | --- | --- | --- |
| 8 threads | 105 | 73 | 99 | 152 | 104 | 100 |
| 4 threads | 101 | 76 | 108 | 155 | 102 | 105 |
| Beside two real-time threads that are busy for 0.3 ms of every 1.5 | 121 | 86 | 108 | 180 | 146 | 133 |
| Pinned | 45 | 44 | 51 | 44 | 49 | 47 |
| Pinned, and one vCPU is taken for 2 ms of every 6, as by steal | 63 | 67 | 78 | 65 | 70 | 70 |

So the guess was mostly wrong. Fewer barriers gain nothing. The loss came from two threads of the pool on one CPU, where one polls for 300 µs while the other holds a task.

Always yielding has a cost. Beside busy threads of lower priority, such as an aggregation step, it took 145 ms against 102 in one run of four, and no longer in the others.
So each thread publishes its CPU, and yields only if another of its pool has the same.

| Case | Before | Always yield | **Yield on a shared CPU** | Sleep on a shared CPU |
| --- | --- | --- | --- | --- |
| 8 threads | 77 | 56 | **57** | 83 |
| 4 threads | 202 | 119 | **125** | 131 |
| Beside the two real-time threads | 190 | 127 | **119** | 132 |
| Beside a second proof on the same vCPUs | 162 | 118 | **120** | 131 |
| Beside four busy threads of lower priority, two runs | 138, 101 | 132, 101 | **136, 88** | 133, 106 |
| Pinned, two runs of 100 proofs | 49, 59 | | **50, 60** | |
| Pinned, with the stolen vCPU | 66 | | **66** | |

The gain needs a machine without idle cores. An idle one was not available, and should equal the pinned rows.

## Not solved

A stolen vCPU stalls the whole proof while it holds a task: a twelfth of the CPU time cost 40%. Another thread cannot repeat that task, because the stalled one still borrows its
inputs and some tasks write in place. Leaving out one slow thread would not help where steal is spread over all vCPUs. Pinning the threads gained nothing beyond yielding.

The serial part was about 6 ms under this load, and its profile is flat: freeing memory and the transcript lead, with about a tenth each.
