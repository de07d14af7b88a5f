# Subtotals that summed the accounts were paid

**Found** by a model-made tester of [the fix for total rows](total-row-with-summed-accounts-is-paid.md). Two subtotals and a total were all paid.

**Cause.** That fix looked for one row with half of the file's sums.

**Fix.** The file is also read as groups with subtotals, and refused if it ends in one, or in their total.

In a file that ends with a payment, a subtotal is refused if it has a label or lacks a reference. Without either, `0,1,1`, `0,2,2`, `0,3,3`, `0,4,4` would be refused too.

**Tests:** `row_with_the_sums_of_the_others_is_refused_unless_it_is_shown_to_be_a_payment` and `subtotal_row_before_a_last_payment_is_not_paid`.
