# Two equal payments hid all subtotals

**Found** by a model-made tester. If a group began with two equal payments, `submit` paid every subtotal and the total.

**Cause.** The search took the second payment for the subtotal of the first, after which no sum matched.

**Fix.** The file is also read from its end, where each subtotal determines the start of its group. Labelled sums are found by prefix sums, which assume no grouping.

**Test:** `row_with_the_sums_of_the_others_is_refused_unless_it_is_shown_to_be_a_payment`.
