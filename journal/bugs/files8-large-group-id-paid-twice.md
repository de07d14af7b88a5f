# A large linked group and a gateway's row with one of its ids were both paid

**Found** by a model-made test of payment files at 6685c0e. They were in flight together, with different payees.

**Cause.** The group carried [only the keys of its payees](files6-large-linked-group-starved.md), but an id matches with any payee.

**Fix.** It keeps the keys of its ids if they fit, as those of 400 rows do. A larger group carries one key that every gateway file with an id has too, so such files can delay it.

**Test:** `races::linked_group_in_flight_is_stopped_by_its_id_with_another_payee`.
