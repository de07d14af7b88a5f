# A prover exceeds the memory limit under which it chose to prove

**Found by** a model-made tester. Under a limit of 1,536 MiB, a burst took it to 1,682.

**Cause.** The estimate allowed for one proof of the second largest size class, but two ran at a time, and a leader with a long `batch_latency_ms` fills the largest. It also counted only the accounts of genesis. The validator saw neither `memory.high` nor the limit of a parent whose child cgroup has no memory controller.

**Fix.** The estimate covers the largest class, and the limit sets the number of concurrent proofs. The validator counts the accounts at its start, and reads every cgroup above it. [A validator's memory](../validator-memory.md) has the measurements.

**Tests.** Those of `memory_limit.rs`, and the benchmark `prover_stays_within_the_limit_under_which_it_chooses_to_prove`.
