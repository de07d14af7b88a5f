# A leader with a slow clock dropped a valid request

**Found by** a model-made test of the validator at 9e58f39.

**Symptom.** With the leader's clock 1 s behind, a request with an expiry of 119.9 s stayed pending for over 30 s.

**Cause.** By the leader's clock the expiry was too far ahead, so it discarded the request. The forwarder sends a request only once in a term.

**Fix.** The forwarder sends such a request once more when every clock within 2 s accepts it. Keeping it at the leader instead would let faulty validators fill the queue with requests that each selection has to scan and skip.

**Test.** `r1_request_is_forwarded_again_once_a_slow_clock_accepts_its_expiry`.
