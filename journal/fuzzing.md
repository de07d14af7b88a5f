# Coverage-guided fuzzing

The tests mutate a valid input at most three times, so they miss inputs that need several dependent changes. `crates/testing/fuzz-targets`
runs the same checks under libFuzzer. It is a workspace member, so it shares `Cargo.lock` and the lints, and only a fuzzing build links libFuzzer.

## Runs

One process each, on a busy machine, with debug assertions and overflow checks and without a sanitizer. These are the last runs, of 20 minutes
each. They continued from the corpora of the earlier runs, and found nothing.

| Target | Seeds | Inputs | Edges covered |
| --- | --- | --- | --- |
| `decoders`: each input goes to every decoder | 206, from the simulator and the fixtures | 15,009,641 | 6,466 |
| `csv`: a payment file | 5 | 287,361 | 2,341 |
| `batch-proofs`: the statement and the proof, under both circuits | 2 | 1,139,744 | 8,677 |
| `range-proofs`: all three key sets | 4 | 730,876 | 5,289 |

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
  The batch seeds have one size class and no quota change.
- The messages of state sync and the checksummed frames of storage are private to their crates, and have only the seeded tests.
- Lane pages, statements of absence, history paths and health reports have no seed of their own.
- The CSV target ran only 230 inputs a second, and its coverage was still rising, as was that of the decoders.
