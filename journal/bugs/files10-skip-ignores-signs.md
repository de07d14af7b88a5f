# `--skip-paid` counted a reference with another sign as paid

**Found** by a model-made test of the fixes after 6685c0e. `-15 MW` was skipped after `+15 MW`, and `Band >5 MW` after `Band <5 MW`. Also, one payment without a reference was counted for both `aFRR+ 2027-01` and `aFRR- 2027-01`.

**Cause.** A spelling omits all punctuation. The comparison restored only the count of plus signs, and the record of a skip restored nothing.

**Fix.** Only listed separators may differ: spaces, `/ \ _ : ; #`, straight quotes, a hyphen between letters or digits, and a point or comma that starts no number. Every other character must be equal,
and in the same position. The record of a skip has those characters and the decimals of a reference, and the exact text of an id.

**Cost.** `Fee - May` is refused after `Fee May`, and so is the id `FEE-1` after a skip of `fee-1`. Both were skipped.

**Open.** `Band 1-5 MW` is skipped after `Band 1.5 MW`. They have the forms of `Fee 1-2027` and `Fee 1.2027`, which are one reference. No rule was built. `range_is_not_skipped_for_a_decimal` is a known failure.

**Test:** `skips::only_separators_may_differ_in_a_skipped_reference` and `one_payment_is_not_skipped_for_two_signs`.
