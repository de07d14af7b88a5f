# A run of release 1 whose first request paid nothing is paid again on another host

**Found** by the model that wrote [the payment check](../one-payment-check.md), as a limit of it. A test on the mock ledger then reproduced it. The run's first request was rejected, and its second paid a row. On a host without the journal, `submit --repeat` under the run's name paid that row again. With an applied first request, it did not.

**Cause.** [A host recognizes such a run](files-release-1-run-repaid-on-other-host.md) by its first request's id, and reads only the applied transfers of release 1.

**Fix.** Without the journal, a name of that form is also refused if an unpaid row has the accounts and amount of any payment of release 1, unless the run has since paid rows under the same flags. A newly generated name ends with a checksum, which exempts it, so the retry of a new run is not refused.

**Test:** `migration::run_of_release_1_whose_first_request_was_rejected_is_not_paid_again_on_another_host`.
