# Audit of deleted and changed tests

A model-made audit after the replica was rewritten. Of the preview's 857 test names, 94 were gone, and 52 other tests had lost a number or an assertion.
It compared the simulator's, the proofs' and the commands' tests with their successors by their text, and the mempool's and the prover scheduler's mostly by name.

| Finding | Action |
| --- | --- |
| Most were renamed with their rule, or tested a removed mechanism | None |
| The follower's loss report (B2) had no test | Its state is a type again, with both tests |
| The budgets were tested at 400 validators, instead of 4, 16, 400 and 1,024 | Restored. They pass |
| The monitor had lost the cases of a reverted batch, of a new leader's old batch, and of a leader that is late between timely moments | Restored with the next change of the monitor |
| The prover scheduler had lost the search for the fastest prover | Restored with the next change of the scheduler |
| The determinism test had stopped comparing heap sizes, because the request table drew its hash key from the operating system | The key derives from the replica's secret seed, and the test is as before. It passed 424 times in a row |

Left as they are:

- `bounds.rs` replaced a passing test by a stricter one, which was then marked as a known failure. While it is ignored, nothing checks the earlier limits.
- Three tests of `collusion.rs` got smaller proofs or only large machines, beside more seeds or a tighter limit.
- A leader that keeps the delay bound while it orders only overdue requests of one validator need no longer be replaced.
- The standard hash maps of the mempool also have random keys. Their growth can depend on the key, but did not in those runs.

## Second audit

A model-made audit of the tests that changed after c26e089, by a model that had written none of the changes. A replacement must be as strict as the original.

| Commit | Change | Action |
| --- | --- | --- |
| 3a266f7 | P8 counted only a client's first failover. Of 2,800 runs, 11 then failed instead of 52 | Restored |
| 3a266f7 | G3's clock restarted for each sleeping leader. That gave each a further 10 s, where the gate gives it 1.5 s and requires that the backlog stays gone | Restored |
| db6cb81 | Two tests of a stopped leader left the detection time out of their limits | Restored as known failures. The variants remain as further tests |
