# A key paid after its 409 `deadline_passed`

Found by a model-made tester.

**Symptom.** An attempt with a later deadline paid the key.

**Cause.** The miss was derived from each attempt's own deadline, and not recorded.

**Fix.** [The miss is saved under the key](../negative-answers.md), as its result.

**Test.** `call_that_an_outage_delays_past_its_deadline_never_executes`.
