# A flood of single-transfer requests got neither a result nor a refusal

Found by a model-made run of 100 validators, which were offered 100,000 single-transfer requests a second.

**Symptom.** Requests took up to 22 s, a tenth had no result, and an honest leader lost its term.

**Cause.** Nothing refused a request before it was signed, and a signed one is repeated until it expires. The windows and the leader's credits counted operations,
although such a request costs five. The credits also overlooked requests that awaited their signature check, and a validator checked each repeat's signature before refusing it.

**Fix.** `SendWindow` counts cost, and queues or refuses a request before it is signed. The credits count all queued cost. A validator repeats a refusal without a signature check.
[The design](../member-window.md) has the measurements. A program that calls `Client::submit_request` without a window is still not slowed down.

**Tests.** `excess_of_single_requests_is_refused_and_never_executes`, `single_requests_wait_unsigned_behind_the_window_in_their_order`,
`r1_small_requests_use_up_the_credit_before_and_after_their_check` and `overloaded_member_is_refused_without_a_signature_check_and_keeps_its_results`.
