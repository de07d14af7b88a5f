# An equal paid row hid a discarded rejection

**Found by** a model-made tester of [an earlier fix](submit-repeats-discarded-rejected-row.md). The row was paid beside its retry.

**Cause.** That fix compared only contents, so a paid row with another id counted as the payment of the rejected one.

**Fix.** It compares keys too.

**Test.** `repeat_after_a_restart_refuses_only_the_rejected_one_of_two_equal_rows`.
