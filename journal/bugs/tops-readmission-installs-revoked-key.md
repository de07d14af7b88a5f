# A repeated admission installed a revoked key

**Found by** a model-made tester. After a restart had undone an admission, the old `member.json` was accepted, although a kept seal had revoked its transfer key.

**Cause.** The history of keys was built after the later members had been cut off.

**Fix.** It also holds the keys that those members have retired. Their keys at the halt stay admissible.

**Test.** `member_whose_admission_was_discarded_cannot_rejoin_with_its_revoked_key`.
