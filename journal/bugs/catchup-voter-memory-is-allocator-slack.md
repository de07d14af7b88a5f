# A voter exceeds its stated 500 MiB

**Found by** a model-made tester, who measured 587 MiB, of which 286 were in use.

**Cause.** The allocator keeps large pages for each thread and size class, and freed memory for 10 to 20 minutes.

**Fix.** Open, and not yet tried.

**Test.** `voter_stays_within_500_mib_under_many_small_requests`, a known failure. At 798aa2b0 its peak was 826 MiB, in one run on a busy machine.
