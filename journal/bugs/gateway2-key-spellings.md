# A UUID's URN paid twice, and two quoted keys count as one

**Found** by a model-made test of the gateway at 6da5b86. A UUID, and `urn:uuid:` with its 32 digits, were two payments. `"a\\b"` and
`"a\\\\b"` were one.

**Cause.** The parser read a URN only with hyphens. A quoted key also has its raw contents as an [alias](gateway-key-spelling-pays-twice.md).

**Fix.** The prefix is removed before any format of a UUID.

`"a\\b"` is `a\b` from a library that escapes, and `a\\b` from one that does not, so dropping either reading would pay a retry twice. The alias of such a
spelling now has a domain of its own, and the bare `a\\b` carries it too. Both readings still match a bare key, and two valid quoted strings are two keys, as in RFC 8941.

A model-made test of that change then paid `"a\\b"` again after an earlier build had paid `a\\b`, which has no such alias. So a quoted key also looks up the bare digest,
after a quorum's confirmation, and ignores it only if the same call has the alias of `"a\\\\b"`.

**Cost.** Earlier builds recorded `"a\\\\b"` like `a\\b`, so their payment of it also answers `"a\\b"`.

**Test:** `only_an_uncommon_spelling_has_the_digest_of_its_canonical_form_as_an_alias`, `quoted_keys_that_differ_by_a_doubled_backslash_are_two_payments`,
`bare_key_of_an_earlier_build_is_found_in_quotes_and_a_quoted_one_in_a_repeated_header`.
