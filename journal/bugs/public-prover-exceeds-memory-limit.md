# A prover exceeds the memory limit under which it chose to prove

**Found by** a model-made tester. Under a limit of 1,536 MiB, a burst took it to 1,682.

**Cause** (inferred). The estimate has no headroom, and nothing limits the size of an accepted job.

**Fix.** Open, and not yet tried.

**Test.** `prover_stays_within_the_limit_under_which_it_chooses_to_prove`, a known failure. At 798aa2b0 its peak was 1,979 MiB, in one run on a busy machine.
