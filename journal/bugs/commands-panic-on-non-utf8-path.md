# Commands panicked when they printed a path that is not UTF-8

**Found by** a model-made tester.

**Cause.** `json!` unwraps the serialization of each value, and serde refuses a `Path` that is not UTF-8. Nine results had such a value, so the command wrote its file and then panicked.

**Fix.** Each result prints the path with U+FFFD in place of the invalid bytes, as error messages already did. Refusing such paths at the start was rejected, because it would
break the commands that accept them and print none.

**Test.** `commands_write_and_print_a_path_that_is_not_utf8`.
