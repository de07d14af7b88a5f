# The repeat of `submit --skip-paid` pays a row that it had held for a debit

**Found by** a model-made tester. After a restart, the owner repeated its file before the creditor repeated its debit, so the invoice was paid twice.

**Cause.** A held row leaves no record, and the restart has discarded the debit that it matched.

**Open.** The payment index could keep discarded debits as matches. That was not tried. The manual says to delete such rows before the repeat.

**Test.** `repeated_file_pays_no_row_that_it_had_held_for_a_debit` is a known failure.
