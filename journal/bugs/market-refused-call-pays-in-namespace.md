# A refused call paid in its name's namespace

Found by a model-made tester.

**Symptom.** After the 403, another name paid the same key text. The first attempt then paid under its namespaced key.

**Cause.** The attempt looked for a refusal of the namespaced digest, and the refusal was under the plain one.

**Fix.** [A refusal's digest](../negative-answers.md) is the same inside and outside the namespace.

**Test.** `refused_call_stays_refused_at_a_gateway_whose_limits_allow_it`.
