# A file that was cut inside its last payee paid another account

**Found** by a model-made tester at 798aa2b0. `317` became `31`, and both control totals were right.

**Cause.** Every prefix of an account's id is an account, and no total covers it.

**Fix.** A file that ends in `from` or `to` without a line ending is refused.

**Test:** `file::tests::file_without_a_final_line_ending_is_refused_only_if_it_ends_in_an_account`.
