# Incomplete results had the exit code 0

Found by a model-made user trial, and repeated by a model-made test of reads at 9e58f39.

**Symptom.** `history verify` succeeded without a replay, and `statement` wrote a CSV file for a day that had not ended.

**Cause.** Both only warned, and said so in a field of the result.

**Fix.** Both exit with 2. `--no-replay` asks for the lesser check, and a statement up to now needs no `--to-date`.

**Test.** `consecutive_archives_replay_to_the_audited_root_and_a_partial_check_says_so`, and
`statement_has_every_row_and_an_open_period_is_not_final`.
