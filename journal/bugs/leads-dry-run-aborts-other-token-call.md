# A read-only token's dry run wrote to the ledger, and aborted another name's payment

Found by a model-made tester.

**Symptom.** The other name got 503 `request_expired` for the same key text.

**Cause.** `/v1/runs` recorded a refusal in a dry run too, and a refusal ended every name's attempts.

**Fix.** A dry run records nothing. [A refusal names its owner](../negative-answers.md), and a call that waited behind another with its key is admitted afterwards.

**Test.** `dry_run_gets_the_refusal_of_the_real_call_and_writes_nothing`, `refusal_ends_no_call_of_another_owner`.
