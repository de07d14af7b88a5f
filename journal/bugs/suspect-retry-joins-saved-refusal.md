# A retry got 403 from an older refusal, and the attempt between them paid

Found by a model-made tester.

**Symptom.** The third attempt joined the pending refusal of the first. The second was accepted above that refusal.

**Cause.** A refusal ended only the attempts that were accepted below its height.

**Fix.** [A refusal](../negative-answers.md) binds later attempts too.

**Test.** `refused_call_stays_refused_at_a_gateway_whose_limits_allow_it`.
