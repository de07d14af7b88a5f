# A host could not pay without its validator once a program's payment was pruned

**Found** by the model that wrote the search, as a limit of it. Every file and each `transfer` with a reference exited with 2, even on a host that had run since before that payment.

**Cause.** Only the member's validator had the pruned payments of programs.

**Fix.** The host's [fingerprints](../one-payment-check.md#the-own-validator) show that a file matches none of them. A row that may match one is still refused until that validator is back, and so is every file on a host that pruning has overtaken.

**Tests:** `coverage::host_that_has_seen_a_pruned_payment_of_a_program_pays_without_its_validator` and `row_that_a_pruned_payment_of_a_program_may_match_is_refused_without_the_own_validator`.
