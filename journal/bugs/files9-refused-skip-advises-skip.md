# A refused `transfer --skip-paid` advised `--skip-paid`

**Found** by a model-made test of payment files. `transfer --key --skip-paid` on another host was refused, and the refusal offered the same flag for a retry.

**Cause.** One refusal served the commands with and without the flag.

**Fix.** With the flag, the refusal says that a retry is already paid, and offers only the flags for a new payment.

**Test:** `skips::refusal_of_a_skip_does_not_advise_a_skip`.
