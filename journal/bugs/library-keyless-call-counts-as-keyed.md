# A call without a key counted as keyed beside a keyed call

**Found** by a model-made tester. A program signed both kinds in one request. `transfer --key` and a row with a strict id then paid the keyless call's invoice again.

**Cause.** The index asked whether the lane `keys` has the payment's request.

**Fix.** It asks whether a call of that lane has the payment's position. A validator's search still answers by request, but a check reads the verified feed for each fingerprint that the search leaves unanswered.

**Test:** `coverage::call_without_a_key_has_none_beside_a_keyed_call_of_its_request`.
