# A voter exceeds its stated 500 MiB

**Found by** a model-made tester, who measured 587 MiB, of which 286 were in use.

**Cause.** The allocator keeps large pages for each thread and size class, and freed memory for 10 to 20 minutes.

**Fix.** The allocator is built without those pages, a voter purges freed memory above a threshold, and the tables of request ids shrink again. [A validator's memory](../validator-memory.md) has the measurements.

**Tests.** `freed_memory_stays_resident_only_while_it_is_retained_and_within_the_threshold`, and the benchmark `voter_stays_within_500_mib_under_many_small_requests`.

**Still open.** That benchmark is a known failure. Its ledger has no aggregator, so ordering slows and a backlog builds up. In one run on 4 busy cores the peak was 509 MiB, against 826 at 798aa2b0. A lower threshold and more frequent purges were not tried.
