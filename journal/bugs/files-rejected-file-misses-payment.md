# A file of rejected rows missed a payment made during its run

**Found** by a model-made test of payment files at 9e58f39. A key paid an invoice after the run had rejected it, and before the run ended.
The file of rejected rows paid it again.

**Cause.** One height stood both for the run's last request and for the end of the comparison with other payments.

**Fix.** `source_run` has both heights. A file with one is compared with the whole history, so that of a `--repeat` run needs the flag
again.

**Test:** the step `pay_key_during_run` of the model of clerks.
