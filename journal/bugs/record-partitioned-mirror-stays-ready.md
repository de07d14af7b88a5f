# A partitioned mirror stayed ready

**Found** by a model-made tester at 798aa2b0. With 3 of 10 validators in reach, it served a balance that was 89 s old.

**Cause.** A validator without a quorum still shows its height, and a third of one sample sufficed.

**Fix.** An answer counts only if that validator reports a quorum, or so many answer at once that no quorum lacks them all. So a mirror of over 21 validators, or one that few have admitted, is also unready while the whole ledger has no quorum.

**Test:** `mirror_that_reaches_only_a_validator_without_a_quorum_is_not_ready`.
