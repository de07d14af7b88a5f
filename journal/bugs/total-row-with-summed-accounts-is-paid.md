# A total row that also sums the account columns is paid

**Found** by a model-made tester of the clients. Below the rows `0,3,5` and `1,4,7`, the total row `1,7,12` pays 12 to account 7. The total row `,,12` pays nothing.

**Cause.** The sums of `from` and `to` can be valid accounts, and no check compares a row with the sums of the rows above it.

**Fix.** A file is refused if one of at least three rows has the sums of the others in all three columns. Such a row can be a real payment, so a control total or row count settles it, and so does a reference or id that differs from another row's only in its digits. A model-made tester then had subtotals and a second total paid. So a file is also refused if it ends in a row that sums the rows since the last such row, or all payments. Refusing such a row anywhere would refuse every generated file that begins with the payees and amounts 1, 2 and 3. One payment and its total are two equal rows, which remain two payments.

**Tests:** `matching::total_row_that_sums_the_account_columns_is_not_paid` and `row_with_the_sums_of_the_others_is_refused_unless_it_is_shown_to_be_a_payment`.

**Open** for the total of a single payment. Marked test: `total_row_of_a_single_payment_is_not_paid`.
