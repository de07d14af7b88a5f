# A mirror named a payer for a debit without a grant

**Found by** comparing a mirror's list with the feeds of the same ledger, in a model-made check before the mirror was released.

**Symptom.** In a mirror's `/v1/transfers` and in `history dump --format jsonl`, a transfer with the status `no_grant` had a `payer`. The feeds had none.
The signer chooses the grant id, so any member could show any other as the payer of a rejected transfer. No balance was wrong.

**Cause.** The store took the payer from the id's first two bytes. That was right for statements, which have only applied transfers, and the mirror reused the code.

**Fix.** A stored transfer has a payer only if its batch holds no denial of it, as in a feed. The status cannot decide that, because a denied leg may be `linked_failed`.

**Test.** `listed_debit_names_a_payer_only_if_a_grant_permitted_it`.
