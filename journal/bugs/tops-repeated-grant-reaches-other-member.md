# A repeated grant reached another member with the grantee's index

**Found by** a model-made tester. After a restart had discarded an admission, the quorum admitted another applicant, and a repeated key gave it a mandate.

**Cause.** Members are numbered in order, and nothing compared the new name with the discarded one.

**Fix.** `change apply` records each admission, and `change propose` refuses another name for that index without `--reuse-index`. A proposer whose profile has no such record, on a chain without a kept seal of it, is not refused.

**Test.** `discarded_index_needs_consent_for_another_member_and_blocks_no_later_restart`.
