# A frozen member's dry run said that its payment would apply

Found by a model-made tester.

**Symptom.** The gateway and `submit` predicted a payment that validators refuse.

**Cause.** No prediction checked the signer.

**Fix.** Every dry run fails for a frozen member or a replaced key.

**Test.** `dry_run_gets_the_refusal_of_the_real_call_and_writes_nothing`.
