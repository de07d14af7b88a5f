# A total row that also sums the account columns is paid

**Found** by a model-made tester of the clients. Below the rows `0,3,5` and `1,4,7`, the total row `1,7,12` pays 12 to account 7. The total row `,,12` pays nothing.

**Cause.** The sums of `from` and `to` can be valid accounts, and no check compares a row with the sums of the rows above it.

**Open.** No fix was tried. Such a row can also be a real payment.

**Test:** the marked `matching::total_row_that_sums_the_account_columns_is_not_paid`.
