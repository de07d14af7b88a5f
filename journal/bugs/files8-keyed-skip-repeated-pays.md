# A repeated `transfer --key --skip-paid` paid

**Found** by a model-made test of payment files at 6685c0e. It had returned a keyless payment, and was repeated after an equal payment, or on another host.

**Cause.** Its key stays unused on the ledger, and the local record was sought only for the last equal call.

**Fix.** All equal calls are searched for that record. Without one, the command is refused if this host has not reported the last equal call. Returning that call instead would drop
the payment of a script that always gives both flags.

**Test:** `skips::keyed_skip_returns_its_result_after_an_equal_payment` and `keyed_skip_is_refused_on_another_host`.
