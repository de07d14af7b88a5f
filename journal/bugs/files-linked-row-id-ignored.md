# A linked group kept only its first id

**Found** by a model-made test of payment files at 9e58f39. The id of a group's second row was paid again, and a linked standing order with
new ids was refused.

**Cause.** A group is one call with one key, which was marked as unreliable.

**Fix.** Calls without operations follow the group's call, with two masked ids in each key (`row_id.rs`). Putting the ids in the header or
an annotation was rejected: 9e58f39 would no longer decode the run, and pay it again from another host. It takes the new calls for guard
keys. The checkpoint shrinks to leave room for the largest group. Further ids of a group that 9e58f39 paid were never recorded, so those
rows are found by their contents only.

**Test:** `retries::ids_of_every_row_and_script_decide_before_contents`,
`retries::largest_linked_group_records_all_ids_beside_a_full_checkpoint`.
