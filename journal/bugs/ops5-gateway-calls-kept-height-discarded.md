# A gateway reported a height as discarded that a restart had kept

**Found by** a model-made test of the operator's procedures at 8d311ee.

**Symptom.** A restart certified the gateway's last height again, with the same header. The running gateway exited with "a restart of the ledger has discarded height".

**Cause.** It compared only heights, and such a restart may replace the heights that it certifies.

**Fix.** The submitter keeps the header's digest with its verified height and its cursor, and continues if the restart lists it. The key cache's cursor has one more field, which counts as absent in an earlier cache.

A gateway that starts during the halt [takes the digest from its profile](gateway-start-in-halt-calls-kept-height-discarded.md).

**Test.** `gateway_runs_on_after_a_restart_that_certifies_its_last_height`.
