# A monthly `transfer --skip-paid` returned the first month's payment for good

**Found** by a model-made test of 2f31788, which caused it. After two payments without a reference, each `transfer --reference Rent --key NEW --skip-paid` reported the first as its own, and paid nothing.

**Cause.** A counted invoice always returned its first payment. The second thus stayed uncounted, and kept every later command in doubt.

**Fix.** That rule is undone, so [its bug](files10-transfer-skip-takes-second-payment.md) is open again.

**Test:** `recurring_transfer_pays_once_each_earlier_payment_is_skipped`.
