# A gateway went on with a search whose call had timed out

**Found** by a model-made reading of the gateway at 6685c0e. One thread answers all searches for earlier payments, so such a search delayed the other runs.

**Cause.** A queued search was skipped only if its file had been freed, and a running one was never stopped. A run that continues after its 504 keeps its file, and queues another search at each retry.

**Fix.** A search stops at the next payment that it reads once its caller has stopped waiting, and has no result. The update of the index continues, because the next search needs it.

**Test:** `cancelled_search_reads_no_further_payment_and_has_no_result`. No test waits for the gateway's 60 s.
