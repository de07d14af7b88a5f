# After an outage, `transfer --skip-paid` returned an older payment

**Found** by a model-made test of payment files at 6685c0e. The command that it retried had reached no validator.

**Cause.** A command recorded [its attempt](files6-skip-paid-returns-older-transfer.md) only after it had read the ledger.

**Fix.** A keyless command without a reference or `--skip-paid` marks its call as started before the first read. Until a result is reported, no reported call is a retry's result.
The mark names no earlier call, since the outage may also have kept that out of the index.

**Open.** An older transfer of another host is still returned. The attempt may have been a retry of that one, so paying is unsafe. A single refusal that shows its date was not built.
`retry_after_an_outage_does_not_return_the_transfer_of_another_host` is a known failure.

**Test:** `resemblance::retry_of_a_transfer_that_could_not_read_the_ledger_pays`.
