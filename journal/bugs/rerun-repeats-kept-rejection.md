# The repeat of a discarded rerun paid a row that it had reported as rejected

**Found by** a model-made tester of [an earlier fix](submit-repeats-discarded-rejected-row.md). The row was paid beside its retry.

**Cause.** That fix kept only the rejections in discarded heights, but a rerun does not send a row that would be rejected again. It also exempted files of rejected rows.

**Fix.** It keeps all open rejections of a run with a discarded row, and exempts no file.

**Test.** `repeat_of_a_discarded_rerun_refuses_a_row_whose_rejection_is_kept`.
