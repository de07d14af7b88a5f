# The reference `4711.00` was paid by a key and again by a row

**Found** by a model-made tester at 798aa2b0. Both had the same text, in either order.

**Cause.** A file reads it as `4711`, and other entry points keep it.

**Fix.** If one payment is a row, both references are compared as a file reads them, in the index and in the validator's search. Two commands still need identical ones. Keeping the text in files instead would have changed the identity of rows that are paid.

**Test:** `matching::reference_matches_what_a_file_makes_of_it_but_no_other_command`.
