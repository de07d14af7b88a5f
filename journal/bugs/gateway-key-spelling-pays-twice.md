# Two spellings of one key were two payments

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** `CORP\desk` and `"CORP\desk"`, a UUID and the same in parentheses, and `k2` and a proxy's `k2,k2` each paid twice.

**Cause.** A spelling that the parsers did not know was an opaque key of its own.

**Fix.** No digest changes, because an earlier release may have paid, or still be sending, any spelling. A request for an uncommon spelling also
carries the digest of its canonical form, as a call without operations. The ledger then excludes both, and the cache stores the result under both.
Refusing such spellings was rejected, because programs that always use one are correct.

**Cost.** One more call in the request, for such spellings only. A payment that an earlier release made under an uncommon spelling is found only under
that spelling.

**Test.** `spellings_of_a_key_pay_once_in_any_order_and_count_once`, `only_an_uncommon_spelling_has_the_digest_of_its_canonical_form_as_an_alias`.
