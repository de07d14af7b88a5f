# A truncated id paid its row twice

**Found** by a model-made tester of the clients at 798aa2b0. A file ended inside its last id, and passed its control totals. The complete file was then refused under the run's name, and the advised `--skip-paid` paid that row again.

**Cause.** A prefix of a strict id is often another strict id, and no rule compares two of those.

**Fix.** The ledger records the length of each strict id, and whether its file ended in it without a line ending or a quote. Rules 2 and 3 compare two rows with strict ids only if one id may be the other, truncated.
[The design](../truncated-ids.md) has the options.

Two other fixes were rejected. Refusing such a file would stop every program that joins its lines with `id` last. Comparing the prefixes of each id would be a fourth rule, under which `rent_1` matches `rent_12`.

A first fix only stopped advising `--skip-paid` for a changed strict id, and remains.

**Tests:** `corrections::row_whose_id_was_truncated_is_not_paid_again_under_a_new_name` and `skip_paid_is_not_advised_if_a_paid_row_has_another_strict_id`.
