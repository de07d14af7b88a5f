# Repeats revived every ended grant of rules version 2

**Found by** a model-made tester. A restart discarded a creation and its end. The repeated creation got another id, and the end `no_grant`.

**Cause.** An id of that version is a digest of the signed request.

**Fix.** The writer's key cache keeps the discarded result, and [the repeat is refused](restart-repeat-of-renewal-revives-mandate.md).

**Test.** `repeat_of_a_creation_that_renewed_a_mandate_of_rules_version_2_is_refused`.
