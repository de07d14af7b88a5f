# A delayed copy of a call paid after its 403

Found by a model-made tester.

**Symptom.** A copy reached a gateway with wider limits after another had refused the call.

**Cause.** A refusal ended only the attempts that were accepted below its height.

**Fix.** [A refusal names its call](../negative-answers.md), and binds every gateway for 10 minutes.

**Test.** `refused_call_stays_refused_at_a_gateway_whose_limits_allow_it`.
