# A name that `submit` had paid got `deadline_passed`

Found by a model-made tester, before the release.

**Symptom.** `/v1/runs` missed a deadline, and `submit` paid the file late under the same name. The program's retry was advised to pay under a new key.

**Cause.** The key's saved miss was returned before any look-up of the name among the runs.

**Fix.** `/v1/runs` and `transfer` report a miss only if no run has that name. Routes that never read runs, such as a look-up, still answer for the key alone.

**Test.** `missed_key_names_the_run_that_submit_has_paid_late`.
