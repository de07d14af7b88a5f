# A gateway reports the name of a paid run as unpaid

**Found** by a model-made tester of the payment check. After `submit --key rent`, `GET /v1/submissions/rent` answers 404. `/v1/runs` under that key answers 403 with "the key is unpaid" if the file exceeds the token's limit, and 409 otherwise.

**Cause.** A look-up and a token's refusal read only the lane `keys`. Runs are in the lane `rows`, which only the payment check reads.

**Fix.** Every 404 of a look-up, every saved 403, and the `deadline_passed` of a look-up or a file first asks the payment index, through a confirmed height. A run's name gets 409, and a gap in the runs 410. So a gateway's first such answer creates its index. These searches have a thread of their own and share one read of the lane, so the check of a file does not delay them.

**Tests:** `unchecked_answers::lookup_does_not_report_the_name_of_a_paid_run_as_unpaid` and `unchecked_answers::token_refusal_does_not_report_the_name_of_a_paid_run_as_unpaid`.
