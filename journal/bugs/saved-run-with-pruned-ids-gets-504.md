# The retry of a saved file with ids gets 504 after pruning

**Found** by a model-made tester of the payment check. A gateway without a payment index answered every retry of a paid `/v1/runs` key with 504, until the call had `ignore_pruned=true`.

**Cause.** A saved key's content digest omits the ids, so they are compared with the index. A new index cannot read a pruned height. `compare_saved_ids` then returns `Unknown`, which the gateway answers with `result_pending`. The test shows that `Unknown` on the mock ledger.

**Open.** Adding the ids to the digest was rejected, because every earlier retry would become a conflict.

**Test:** the marked `coverage::saved_file_with_ids_is_recognized_by_a_new_index_after_pruning`.
