# The repeat of a `submit` that had sent no row is not refused

**Found by** a model-made tester. The command had exited with 1 without a request, and its invoice was paid in another way. After a restart and a deposit, its repeat paid the row.

**Cause.** The ledger never had that row, so the payment index has no rejection of it.

**Limit.** Such a repeat equals a first run. The manual says to skip it, and no longer says that a command refuses it.
