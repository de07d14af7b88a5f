# A gateway's dry run predicted the payment of a member that was absent from a restart

**Found by** a model-made tester. The dry run said `would_apply`, and validators refused the call (rule D11).

**Cause.** Only the commands' dry runs checked that rule.

**Fix.** The gateway's does too. A call itself is still sent, and ends as `result_pending` or expired, because the gateway's copy of the restart may lack an approval that its validator has.

`/ready` gets 503 with the cause, as for a frozen member, and so does the detail of `result_pending`.
That alone would stop an approver's gateway whose copy lacks the approval, which one faulty validator could serve. So such a gateway sends a placeholder, and is ready once that is saved.

**Tests.** `key_that_an_absent_member_revoked_does_not_pay_after_a_restart`, `gateway_of_a_member_that_was_absent_from_a_restart_is_not_ready`, `gateway_whose_copy_of_the_restart_lacks_its_approval_is_ready_once_a_validator_accepts_its_key`.
