# A read-only token could fill the call log

**Found by** a model-made reading of [the fix for paid keys](gateway-paid-key-gets-403.md), and reproduced on feae561.

**Symptom.** Each refused call of a read-only token wrote all its transfers to the log. A full log stops every token's payments.

**Cause.** That fix let such a token reach the submission routes, which log a call before they check it.

**Fix.** Its calls are not logged, as in 9e58f39. None of them is ever sent.

**Test.** `read_only_token_writes_nothing_to_the_call_log`.
