# One validator could omit calls from `request --id`

**Found** by a model-made test of the clients at 9e58f39. A validator left out a rejected row, and the command reported `all_applied`.

**Cause.** Only the calls that the unproved record listed were verified.

**Fix.** The proved feed and lane of that height supply the request's other calls. The record may now come from any validator, unless
`--validator` names one. An `open-account` without a key at either end of a request with calls is on neither chain; no command or gateway
sends one.

**Test:** `payments::request_by_id_is_complete_although_its_validator_omits_a_call_or_is_down`.
