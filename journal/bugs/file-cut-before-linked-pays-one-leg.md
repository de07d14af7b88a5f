# A file that was cut before `linked` paid one row of a group

**Found** by a model-made tester, by reading. A file that ends after the delimiter before a last column `linked` has an empty value there, which means false. So the row was paid without the rest of its group.

**Cause.** Only a last account was checked for truncation.

**Fix.** Such a file needs a line ending, or a control total or row count, which shows the lost rows.

**Test:** `file_that_ends_before_its_last_linked_value_needs_a_control_total`.
