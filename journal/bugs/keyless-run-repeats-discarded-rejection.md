# The repeat of a `submit` without a name paid a discarded rejection

**Found by** a model-made tester of [an earlier fix](submit-repeats-discarded-rejected-row.md).

**Cause.** The repeat started another run, and the check read only that one's rejections.

**Fix.** A file without a name is compared with those of all runs.

**Test.** `repeat_of_a_run_without_a_name_refuses_its_discarded_rejection`.
