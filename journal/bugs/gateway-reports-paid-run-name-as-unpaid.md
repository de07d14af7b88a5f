# A gateway reports the name of a paid run as unpaid

**Found** by a model-made tester of the payment check. After `submit --key rent`, `GET /v1/submissions/rent` answers 404. `/v1/runs` under that key answers 403 with "the key is unpaid" if the file exceeds the token's limit, and 409 otherwise.

**Cause.** A look-up and a token's refusal read only the lane `keys`. Runs are in the lane `rows`, which only the payment check reads.

**Open.** No fix was tried.

**Tests:** the marked `unchecked_answers::lookup_does_not_report_the_name_of_a_paid_run_as_unpaid` and `unchecked_answers::token_refusal_does_not_report_the_name_of_a_paid_run_as_unpaid`.
