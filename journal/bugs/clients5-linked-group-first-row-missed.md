# The first row of a paid linked group was not recognized

**Found** by a model-made test of payment files at 8d311ee. The refusal listed the other rows of a group of five, so its advice paid the first again.

**Cause.** The first id finds every row of its group. The search read only the newest four, and stopped because other rows of the payment were found.

**Fix.** The search goes on while any row is not found. Results with another id do not count as attempts at a pair.

**Test:** `resemblance::every_row_of_a_paid_linked_group_is_recognized`.
