# A total row that also sums the account columns is paid

**Found** by a model-made tester of the clients. Below the rows `0,3,5` and `1,4,7`, the total row `1,7,12` pays 12 to account 7. The total row `,,12` pays nothing.

**Cause.** The sums of `from` and `to` can be valid accounts, and no check compares a row with the sums of the rows above it.

**Fix.** A file is refused if one of at least three rows has the sums of the others in all three columns. Such a row can be a real payment, so a control total or row count settles it, and so does a reference or id that differs from another row's only in its digits. A model-made tester then had subtotals and a second total paid. So a file is also refused if it ends in a row that sums the rows since the last such row, or all payments. Refusing such a row anywhere would refuse every generated file that begins with the payees and amounts 1, 2 and 3. One payment and its total are two equal rows, which remain two payments.

Numbers alone cannot tell more: `0,3,5` twice is one payment with its total, and also two equal payments. A total usually has a further sign, which is a word such as `Total` in some cell, or no reference or id although
the payments have one. With such a sign, the sum of any adjacent rows is refused, even of one. The word only refuses a file, and decides no identity. All rows with that sign must be sums, so a file of `Total 17` and `Total 18` is paid.

A first version also refused one empty reference beside an equal payment in a longer file. The rows of the golden test have that, so it seemed too common.

**Limit.** A total without either sign, of a single payment or before a last payment, has the bytes of a valid file. Only a control total shows it.

**Tests:** `matching::total_row_that_sums_the_account_columns_is_not_paid`, `total_row_of_a_single_payment_is_not_paid`, `row_with_the_sums_of_the_others_is_refused_unless_it_is_shown_to_be_a_payment` and
`sum_of_adjacent_rows_is_refused_anywhere_if_it_has_a_total_label_or_lacks_a_reference`.
