# A cut-off validator made an account and a request unknown

Found by a model-made test of the client library at 9e58f39.

**Symptom.** After an account was opened through other validators, its past balance gave `unknown_account`, and `request --id` gave `unknown`.

**Cause.** A validator looks an account up in its own latest state, and the client trusted its own validator's 404. `request --id` asked only one
validator.

**Fix.** `unknown_account` needs a current proof of absence. If the proof shows the account, that refusal counts as no answer. `request --id` fails
over.

**Test.** `trusted_validator_that_is_behind_does_not_make_an_account_unknown`, and
`request_by_id_is_complete_although_its_validator_omits_a_call_or_is_down`.
