# A search missed a number that was sent as text

Found by a model-made test of reads at 9e58f39.

**Symptom.** A member's own client sent the text reference `7001`. No search found it, and a run paid it again.

**Cause.** One printed reference had two unequal values.

**Fix.** `Reference::new` gives the number. A search for a number reads both index keys, so existing index files need no rebuild.

**Test.** `search_finds_a_number_that_was_sent_as_text_and_an_audit_finds_a_key_that_paid_twice`.
