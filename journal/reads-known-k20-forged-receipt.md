# A quorum's forged receipt passed `verify --url`

Found by a model-made test of reads at 9e58f39.

**Symptom.** Three of four voting keys signed a header with true state and history roots and a false receipt root. Its receipt of 5,000,000,000,000
credits verified.

**Cause.** No path covers the receipt root.

**Fix.** `verify` compares the header with that of the archives, or else of the validator. Linking it to the audited header was rejected: that takes a
header for each height, and a quorum whose validator serves them can sign a whole false chain.

**Cost and limits.** With `--path`, or a colluding validator, the forgery still passes. Ending that needs a receipt with a path into the proved
operations digest, which is a new format and would reveal guessable hashes of other transfers. No audit can detect a minted certificate that it never
sees.

**Test.** `forged_receipt_root_differs_from_the_header_of_an_honest_validator`. `forged_receipt_root_is_refused_by_the_path_alone` is a known failure.
