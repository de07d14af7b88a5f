# A mirror and an audit missed keys that paid twice

Found by a model-made review of the manual's limits.

**Symptom.** A mirror served a key's second payment without a word. `history verify` passed a history in which a row's key had paid twice.

**Cause.** A replay applies only the validators' rule, which covers the heights above a request's `checked_height`. That catches every repeat that a quorum can make by itself. A member that signs a later `checked_height` passes it, and only `history verify` kept a log of keys. That log skipped the lane `rows`, whose keys may repeat in an intended payment.

**Fix.** A row's key now counts within its run, and a strict id's across runs. A mirror keeps the same log, in a thread of low priority, and reports a repeat in its log, status and metrics. It does not exit, or any member could stop every mirror.

**Cost.** A mirror stores 38 bytes for each key, and decodes each batch once more. A search sorts the whole log, so it runs for at most 5% of the time. Neither was measured.

**Limit.** `--key-retention-days` and a mirror's `--max-history-days` bound the log, as their users ask. Rows of format version 2 are skipped, because an unnamed run had no id.

**Tests.** `mirror_detects_a_key_that_paid_twice`, `audit_finds_a_row_key_that_paid_twice`, `audit_accepts_rows_that_were_meant_to_be_paid_again`.
