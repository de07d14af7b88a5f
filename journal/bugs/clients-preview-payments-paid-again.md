# Payments of the preview were paid again after the upgrade

**Found by.** A model-made test of the clients at 9e58f39.

**Symptom.** A key that the preview had paid under a daily limit was paid again for another token with the same body.

**Cause.** The preview had one key space, but recorded the budget of a limited token. Release 2 writes the same bytes, and reads them as the key's
owner.

**Fix.** The cache notes the first height at which its lane shows a writer with namespaces. A budget's key below that height, in the first epoch of a
ledger without admin keys in its genesis, is one payment for all tokens, like a UUID. A first version shared it only for an equal body, and a model-made test
then got 404, 403 and a second payment on the other paths. A new annotation was rejected, because gateways of release 2 would not count it against a limit.

**Cost.** If release 2 paid only under daily limits in that epoch, those keys are shared too: another name gets their result, or 409.

**Test.** `key_that_the_preview_paid_under_a_daily_limit_is_one_payment_for_all_tokens`.

**Keyless transfers.** The payment index took every transfer outside the lane `rows` for one with another key, so the preview's keyless
`transfer` refused neither a new key nor a row. The index now reads the lane `keys` beside the feed. A keyless payment with a numeric
reference is still not compared by amount, or `bench` would stop most files. An index that 9e58f39 wrote keeps the old labels of the
payments that it holds. Test: `retries::payment_in_no_lane_is_not_taken_for_one_with_another_key`.
