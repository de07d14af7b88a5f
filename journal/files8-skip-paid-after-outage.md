# After an outage, `transfer --skip-paid` returned an older payment

**Found** by a model-made test of payment files at 6685c0e. The command that it retried had reached no validator.

**Cause.** A command recorded [its attempt](files6-skip-paid-returns-older-transfer.md) only after it had read the ledger.

**Fix.** A keyless command without a reference or `--skip-paid` marks its call as started before the first read. Until a result is reported, no reported call is a retry's result.
The mark names no earlier call, since the outage may also have kept that out of the index.

**Test:** `resemblance::retry_of_a_transfer_that_could_not_read_the_ledger_pays`.
