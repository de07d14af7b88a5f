# One member's waiting calls stopped every other member's payments

**Found by** a model-made test of the validator at feae561.

**Symptom.** A member repeated a queued request 36,000 times at each validator. Everyone else got 503 for `max_waiters`. Its waiting reads also blocked its own revocation.

**Cause.** Each limit of the API was one semaphore for all callers.

**Fix.** One type now implements these limits and the server's running calls. A token's key may hold half of one. The last quarter is for callers that hold less than 1/342 of it, which a third of the
largest committee cannot exhaust at the default of `max_waiters`. A share of what others leave was rejected: 15 callers that each take half of the rest leave nothing.
An authenticated connection also displaces one of an address that has more. [Changes have permits of their own](core3-anonymous-waits-block-revocation.md).

**Cost.** One member has half of each limit, and so one export of the accounts at a time on each validator. At 17,300 transfers a second on 4 validators,
in three alternate runs on an idle 32-core AMD EPYC, p99 was 209 to 218 ms against 208 to 220 before.

**Exports.** Two members could still hold both of `max_account_exports`, which is too small for a reserve. Callers now queue for them, each with
at most its share of entries. A client whose validator has two unread exports therefore waits for one, or for its hedge of up to 15 s. [That delay](gate6-slow-exports-still-stall-runs.md) is as long as before.

**Test.** `waiting_calls_of_one_member_leave_permits_for_another`, `third_of_400_callers_leaves_a_permit_for_another`, `authenticated_connections_of_one_address_leave_room_for_another`,
and `two_unread_exports_do_not_delay_a_third`.
