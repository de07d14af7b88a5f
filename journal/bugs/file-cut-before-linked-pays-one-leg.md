# A file that was cut before `linked` paid one row of a group

**Found** by a model-made tester, by reading. A file that ends after the delimiter before a last column `linked` has an empty value there, which means false. So the row was paid without the rest of its group.

**Cause.** Only a last account was checked for truncation.

**Fix.** Such a file needs a line ending or a control total if its other rows write `false`, and none leaves the cell empty.

**Limit.** A first fix refused every such file, and so stopped each program that leaves `linked` empty and joins its lines. The cut file of such a program has the bytes of a complete one. Like a cut amount, it reaches the right payee,
and a control total shows it. So it is paid, including that one row of a group.

**Tests:** `file_that_ends_before_its_last_linked_value_needs_a_control_total` and `file_that_leaves_a_false_linked_empty_needs_no_line_ending`.
