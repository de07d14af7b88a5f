# A kept seal from a wrong clock blocked rotations for a year

**Found by** a model-made tester. After a restart from before the clocks ran ahead, `rotate-key` was refused as too frequent.

**Cause.** The restart kept the member's record with its future rate limit. The end of a notice had the same fault.

**Fix.** A restart that may lose heights bounds both by its own time.

**Test.** `restart_bounds_the_times_of_a_kept_seal_and_a_repair_keeps_the_end_of_a_notice`.
