# The file of rejected rows made a truncated id strict

**Found** by a model-made tester of the fix for truncated ids. The cut row was rejected, and paid from the file of `--rejected`. The complete file then paid it again under `--skip-paid`.

**Cause.** That file ends each line, so nothing showed that the id may be cut.

**Fix.** It writes a suffix after such an id, which `submit` removes and remembers.

**Test:** `corrections::truncated_id_stays_not_strict_in_the_file_of_rejected_rows`.
