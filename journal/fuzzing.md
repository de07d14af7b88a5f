# Coverage-guided fuzzing

The tests mutate a valid input at most three times, so they miss inputs that need several dependent changes. `crates/testing/fuzz-targets`
runs the same checks under libFuzzer. It is a workspace member, so it shares `Cargo.lock` and the lints, and only a fuzzing build links libFuzzer.

## Runs

One process each for 30 minutes at commit b24de29, on Zen 5, with debug assertions and overflow checks and without a sanitizer. Each started from
its seeds alone, and found nothing.

| Target | Seeds | Inputs | Edges of the seeds | Edges at the end |
| --- | --- | --- | --- | --- |
| `decoders`: each input goes to every decoder | 369, from the simulator and the fixtures | 24,093,070 | 3,474 | 6,193 |
| `csv`: a payment file | 5 | 463,784 | 1,023 | 2,071 |
| `batch-proofs`: the statement and the proof, under both circuits | 4 | 1,091,672 | 8,324 | 8,885 |
| `range-proofs`: all three key sets | 4 | 1,043,697 | 5,014 | 5,305 |

An earlier series kept its corpora from run to run, and reached 6,466 edges of the decoders and 2,341 of the CSV reader, in an older build.

## What the earlier runs found

| After | Input | Result |
| --- | --- | --- |
| 278,000 inputs | A genesis descriptor with the flag for admin keys and an empty list | A second encoding of the same value. Now refused |
| 5.5 million | A lane table with an all-zero head instead of an absent one | The same. Now refused |
| 424,000 | A batch proof that verified with another `reference` | The target was wrong: the finality header binds references, and the proof does not |

No input caused a panic or exceeded the heap limit.

The third row showed that libFuzzer's uniform offsets rarely reach a statement of 200 bytes before a proof of 290 kB. Half of the mutations
now keep the length, at a log-uniform offset.

## Limits

- Any change to a proof changes its later challenges, so fuzzing tests the parsing and the first checks. It says nothing about soundness.
  The batch seeds have one size class of circuit 1, and two of circuit 2.
- The messages of state sync and the checksummed frames of storage are private to their crates, and have only the seeded tests.
- Pages of a key lane and health reports have no seed of their own.
- The CSV target ran only 260 inputs a second, and its coverage was still rising, as was that of the decoders.
