# A UUID's URN paid twice, and two quoted keys count as one

**Found** by a model-made test of the gateway at 6da5b86. A UUID, and `urn:uuid:` with its 32 digits, were two payments. `"a\\b"` and
`"a\\\\b"` were one.

**Cause.** The parser read a URN only with hyphens. A quoted key also has its raw contents as an [alias](gateway-key-spelling-pays-twice.md).

**Fix.** The prefix is removed before any format of a UUID.

**Open.** `"a\\b"` is `a\b` from a library that escapes, and `a\\b` from one that does not. Dropping either reading would pay a retry twice.

**Test:** `only_an_uncommon_spelling_has_the_digest_of_its_canonical_form_as_an_alias`, and the known failure
`quoted_keys_that_differ_by_a_doubled_backslash_are_distinct`.
