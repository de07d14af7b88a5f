# One token's waiting reads stopped all payments

**Found** by a model-made tester at 798aa2b0. 65,536 reads of a future height made another token's payments get 503.

**Cause.** The gateway gave its calls no `CallerId`, so they had no shares.

**Fix.** Each token name is a caller, for calls, connections and buffered bytes.

**Test:** `token_that_fills_its_share_is_refused_on_every_route_and_another_on_none`, `connections_of_one_caller_leave_room_for_another_at_the_same_address`.
