# A lock was created after its 403

Found by a model-made tester.

**Symptom.** A gateway read the grant's account for a while, and another refused the call meanwhile.

**Cause.** The attempt took its height of acceptance after that read, so it counted as a new call.

**Fix.** [A refusal](../negative-answers.md) no longer depends on when an attempt arrived.

**Test.** `refused_call_stays_refused_at_a_gateway_whose_limits_allow_it`.
