# A truncated id paid its row twice

**Found** by a model-made tester of the clients at 798aa2b0. A file ended inside its last id, and passed its control totals. The complete file was then refused under the run's name, and the advised `--skip-paid` paid that row again.

**Cause.** A prefix of a strict id is often another strict id, and no rule compares two of those.

**Fix.** If a paid row is in the file under another strict id, the refusal says so, and does not advise `--skip-paid`. The cut file itself is still paid: it is also a valid file without a final line ending, and reaches the right payee with the right amount. A new name with that flag pays the row again, since two strict ids are two payments.

**Test:** `corrections::skip_paid_is_not_advised_if_a_paid_row_has_another_strict_id`, and the marked `row_whose_id_was_truncated_is_not_paid_again_under_a_new_name`.
