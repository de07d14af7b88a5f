# After one `transfer --skip-paid`, the other rows of that request were paid again

**Found** by a model-made test of payment files, after the fixes that followed 8d311ee.

**Cause.** The whole request was marked as reported.

**Fix.** Only the paired transfers are marked, unless the request is a single command's.

**Test:** `resemblance::each_row_of_a_request_is_skipped_by_one_transfer`.
