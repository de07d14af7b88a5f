# Complete archives were refused in three cases

Found by a model-made test of reads at 9e58f39.

**Symptom.** `balances --member --archive` failed offline after a rotation, a statement failed before its account was opened, and `history verify`
refused overlapping archives.

**Cause.** The member was resolved before the archives' seals were read, the account was looked up at the period's end, and archives had to be
adjacent.

**Fix.** Archives are opened first. An account that a later archived batch opens has the balance 0. Verified heights are skipped, and the archives'
headers are compared at each one's last height.

**Test.** `archives_answer_offline_after_a_rotation_and_before_an_account_was_opened`, and
`consecutive_archives_replay_to_the_audited_root_and_a_partial_check_says_so`.
