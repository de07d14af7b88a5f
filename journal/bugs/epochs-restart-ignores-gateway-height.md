# `change approve` ignored a running gateway's payments

Found by a model-made test of epochs and restarts at 9e58f39.

**Symptom.** Four gateways had confirmed payments above the only backup. Every approval passed with the gateway's own profile.

**Cause.** A process stored the profile's verified height only when it ended.

**Fix.** A gateway stores it before each response. `approve` refuses below it, and `--discard-through` is the explicit consent if nobody has the
height.

**Cost.** `approve` sees only the profile that it is given.

**Test.** `restart_below_a_payment_of_a_running_gateway_is_refused`.
