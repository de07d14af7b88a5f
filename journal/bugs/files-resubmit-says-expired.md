# `request --resubmit` called a paid transfer expired

**Found** by a model-made test of payment files at 9e58f39. A keyless `transfer` ended as `unknown` and had paid. `--resubmit` of its
`signed_request` answered `expired`.

**Cause.** Once its checked height leaves the key window, a command signs its calls again under a new request id. It reports only the first
signature.

**Fix.** Before it answers `expired`, `--resubmit` reads the request's lane from its checked height through its expiry, and returns the
calls with its keys and contents. A failed read gives `unknown`. Reporting the last signature instead would not do, since either may
execute. `request --id` has no contents to search for, so each later signature's id is now a hash of the one before, and the look-up
follows 16 of them. An unknown id thus costs 16 reads on each validator. Keeping the id would not do: validators refuse other contents under it.

**Test:** `payments::resubmitted_request_returns_the_result_of_its_later_signature` and
`first_id_of_a_request_returns_the_result_of_its_later_signature`.
