# `POST /v1/runs` paid an id again under another reference

**Found** by a model-made review of 9e58f39, whose guide admitted it.

**Cause.** A gateway's file is one call, and nothing on the ledger held the ids of its rows.

**Fix.** The annotations of its guard calls hold 20 bytes for each id, which every payment index reads. Ids also select guard keys. Two ids in each key, as
`submit` records those of a linked group, would not fit beside the guards of 1,024 rows. A new id still does not make a paid reference new, since earlier files have none.

**Cost.** Up to 662 calls without operations in a request, in place of 512. Files that number their rows from 1 each time are now refused, as `submit` refuses them.

**Test:** `gateway::runs::row_with_a_paid_id_and_another_reference_is_not_paid_again`.
