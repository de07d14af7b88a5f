# `transfer --key` skipped its check on a ledger from release 1

**Found** by a model-made test of payment files at 9e58f39. A file paid an invoice, and `transfer` with a new key paid it again with exit
code 0.

**Cause.** Any answer to the look-up of the key counted as its saved record, and discarded the resemblance. Without the call, that look-up
answers "pruned" for every key of a member that used release 1.

**Fix.** The look-up takes the call. The resemblance is set aside only for an answer after which nothing is sent: the saved record, or a key
that is refused anyway.

**Test:** `compatibility::resemblance::new_key_is_checked_on_a_ledger_of_release_1`.
