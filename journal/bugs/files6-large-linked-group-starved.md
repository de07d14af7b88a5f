# Unrelated gateway runs starved a large linked group

**Found** by a model-made test of payment files, after the fixes that followed 8d311ee.

**Cause.** The group shared one guard key with every checked keyed payment.

**Fix.** Both carry keys for their payees, if those fit. Payments to the group's own payees still preempt it, which is a known issue: without the guard, a race pays twice.
Keys for classes of references would not help: the references of 400 rows fall in most of the few hundred classes that fit in a request.

**Test:** `races::large_linked_group_is_paid_beside_payments_to_other_payees`.
