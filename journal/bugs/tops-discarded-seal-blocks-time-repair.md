# A seal that an earlier restart had discarded blocked a time repair

**Found by** a model-made tester. `approve` refused a restart that claimed to lose nothing, also with consent.

**Cause.** A file of key changes keeps a discarded seal for ever, and every loss contradicted that claim.

**Fix.** After an earlier restart, such a seal or archive needs only consent, as before.

**Test.** `discarded_index_needs_consent_for_another_member_and_blocks_no_later_restart`.
