# A wiped validator that started before its clock was set pruned nothing for 65 days

**Found by** a model-made tester, on real processes, before the release.

**Symptom.** `history prune` kept everything, with `limited_by` `minimum_age`.

**Cause.** The [record of clock steps](storage-clock-step-prunes-early.md) recognized a slow clock only against the newest batch at the start. An empty directory has none, so the correction counted as a step ahead.

**Fix.** A node records no step until it has a batch, and its clock has reached the newest one.

**Open.** A slow clock that is later than the stored history, as after a restore. Its correction looks like a step of all clocks, and keeping the history is the safe choice.

**Test.** `correction_of_a_slow_clock_delays_no_prune_of_a_wiped_or_restored_validator`. The known failure is `correction_of_a_clock_between_the_backup_and_the_present_delays_no_prune`.
