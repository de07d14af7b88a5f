# A restart revived an ended mandate

**Found by** a model-made tester. After a restart from backups, the grantee debited under a mandate that its owner had ended. A lock from the lost heights was gone, and the consent had named only transfers.

**Cause.** The restart installed the grant table of its height.

**Fix.** A restart that may lose heights [ends every unlocked grant](../rules-version-3.md). A lock in lost heights cannot be restored, because nothing records it. The proposal and the request for consent now say so.

**Test.** `grant_that_ended_in_discarded_heights_stays_ended`.
