# A seal of an earlier branch turned off the approvers' check of an index

**Found by** a model-made tester. Two restarts discarded two admissions at one index. A proposer with the first seal readmitted that member without `--reuse-index`, and a repeated mandate for the second reached it.

**Cause.** Any discarded seal of the same name counted like that flag.

**Fix.** The change names the timeline of each such seal, which settles only the approvals of that timeline.

**Test.** `seal_of_an_earlier_branch_does_not_settle_an_index_that_a_later_one_has_reused`.
