# After pruning, the status page downloaded no CSV statement

**Found** by a model-made tester of the clients at 798aa2b0. On a validator that had pruned, the link "For a spreadsheet" only showed an error.

**Cause.** A CSV statement without a start gets 410 after pruning, and the page never gives a start.

**Fix.** After that 410, the page asks again from `first_height`, and names that height in the link and in the file.

**Test:** `test_spreadsheet_starts_at_the_first_kept_height_after_pruning`.
