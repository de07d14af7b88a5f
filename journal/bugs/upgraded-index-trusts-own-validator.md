# An upgraded index trusts the member's validator for earlier keyed payments

**Found by** a model, as a limit of the payment index. A test on the mock ledger reproduced it.

**Symptom.** A program pays with a key and without a reference. The host's index is then upgraded from format 3 or 4. If the member's validator omits that payment from a search, a row with its payee and amount pays it again. A new index refuses the row.

**Cause.** Those formats stored no such payment. For their heights, a check asks the member's validator, whose answer has no proof of completeness, and reads the feed only if it gets no answer.

**Fix.** Open. The risk ends after 65 days, when amounts no longer match. Deleting the index while the history is available ends it at once.

**Marked test:** `keyed_payment_that_format_4_did_not_store_and_the_own_validator_omits_is_not_paid_again`.
