# A malformed CSV of 1 MB took minutes to refuse

**Found** by a model-made test of the commands at feae561. It had 500,000 columns, and a value with as many lines.

**Cause.** Each line searched the header for its columns.

**Fix.** The header has a map from names to indexes.

**Test:** `time_does_not_grow_with_the_product_of_columns_and_lines`.
