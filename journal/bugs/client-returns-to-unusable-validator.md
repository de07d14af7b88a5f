# A client returned again and again to a validator that could not serve it

Found by a model-made run of five faults on 400 validators at 798aa2b0.

**Symptom.** While a site's validators were cut off or wiped, their members had a p99 of about 1 s for 15 to 25 s.

**Cause.** The client returned to its own validator after a health check, which a validator passes while it is behind or cut off from its peers.
After a refusal, it returned 2 s later without any check. Each return cost all requests of the next 0.7 s a hedge delay.

**Fix.** The route moves to the validator that gave the result. The own one gets a copy of one call every 2 s, and the route returns once it answers that in time.

**Test.** `own_validator_that_has_failed_gets_only_copies_until_it_answers_one`.
