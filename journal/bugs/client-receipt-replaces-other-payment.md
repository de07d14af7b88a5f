# A receipt replaced that of another member

**Found** by a model-made test of the clients at 9e58f39. Two members used one key and one path, and the first receipt was lost.

**Cause.** Only the key's digest was compared.

**Fix.** The existing receipt must also verify for this ledger, and be this member's.

**Test:** `payments::receipt_of_another_member_with_the_same_key_is_not_replaced`.
