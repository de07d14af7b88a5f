# An upgraded index trusts the member's validator for earlier keyed payments

**Found by** a model, as a limit of the payment index. A test on the mock ledger reproduced it.

**Symptom.** A program pays with a key and without a reference. The host's index is then upgraded from format 3 or 4. If the member's validator omits that payment from a search, a row with its payee and amount pays it again. A new index refuses the row.

**Cause.** Those formats stored no such payment. For their heights, a check asks the member's validator, whose answer has no proof of completeness, and reads the feed only if it gets no answer.

**Fix.** No check takes the validator's answer for an absence. The first check that compares an amount with keyed payments makes the index read the verified feed from genesis again, as a new index does.
If that history has a gap, the index keeps what it has, and each such check reads the rest of those heights from the feed.

**Cost.** One more read of the member's feed, about 5 s for each million payments.

**Tests:** `keyed_payment_that_format_4_did_not_store_and_the_own_validator_omits_is_not_paid_again` and `upgraded_index_keeps_the_payments_that_format_4_did_not_store_after_its_first_check`.
