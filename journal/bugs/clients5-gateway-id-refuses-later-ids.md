# A gateway's row refused the later ids of its standing order

**Found** by a model-made test of payment files at 8d311ee. `submit` refused `fee-2027-02` after a gateway had paid `fee-2027-01`.

**Cause.** Other ids were excluded only by their namespace in the index, and a gateway's rows are in that of keys.

**Fix.** Both searches apply `Query::excludes_id` to every result.

**Test:** `resemblance::next_id_is_paid_after_a_row_of_a_gateway`.
