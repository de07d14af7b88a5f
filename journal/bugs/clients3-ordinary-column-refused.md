# A column such as `Source` got a file refused

**Found** by a model-made test of the commands at feae561. The error advised renaming it to `source_line`.

**Cause.** The check for misspelled columns included those that only programs write.

**Fix.** A schema lists those apart.

**Test:** `column_that_resembles_a_generated_one_is_ignored`.
