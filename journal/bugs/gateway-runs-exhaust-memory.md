# Waiting runs exhausted the gateway's memory

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** 2,000 dry runs of 1 MiB took the gateway to 10 GiB.

**Cause.** The HTTP server stops counting a body once it is read, and a waiting call then cost one of 65,536 permits. Large lists of transfers had the
same fault.

**Fix.** Each submission reserves an estimate of its memory before it is parsed. All share 1 GiB, and a name gets a quarter of what the others leave.

**Test.** `waiting_runs_of_one_token_are_refused_before_they_exhaust_the_memory_of_others`.
