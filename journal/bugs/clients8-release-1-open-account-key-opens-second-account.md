# A key with which release 1 opened an account opens another on a new gateway

**Found** by a model-made test of the clients at 6685c0e. No credits move, but the caller gets another account, and quota is used.

**Cause.** Without release 1's `gateway-data`, its operations are known from the feed, which has only transfers.

**Open.** No fix was built. All such calls are equal, so a refusal would hit every opening under a key that is no UUIDv7. To limit it to members that opened an account without a key, the gateway would need a verified list of those openings.

**Test:** the known failure `key_with_which_release_1_opened_an_account_opens_no_other`.
