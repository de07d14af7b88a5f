# A quorum's forged receipt passed `verify --url`

Found by a model-made test of reads at 9e58f39.

**Symptom.** Three of four voting keys signed a header with true state and history roots and a false receipt root. Its receipt of 5,000,000,000,000
credits verified.

**Cause.** No path covers the receipt root.

**Fix.** `verify` compares the header with that of the archives, or else of the validator. Linking it to the audited header was rejected: that takes a
header for each height, and a quorum whose validator serves them can sign a whole false chain.

A colluder's archive then still vouched for the forgery. So `verify --archive` also recomputes the proved leaf from the archived batch, whose
receipt root the archive reader has checked. One height from any source suffices, with no replay.

The result still showed `audited_height` for any receipt, as if the audit covered its transfers. It now has `operations_proved`, which is true only after that recomputation, and `verify` warns otherwise.

**Open.** With `--path`, or only a colluding validator, the forgery passes. Three designs were rejected:

- A path from the transfer to the proved operations digest. Its leaves are not hashed, so the first sibling is another member's transfer in clear.
- The header's digest in the saved path. It would pass the test, but a forger writes that file too.
- The headers up to the audited one in the saved path. That is hundreds of megabytes for each day of a busy ledger.

No other check exists under these circuits. A quorum signs whatever the proof does not cover, so only the proved leaf can contradict a receipt. That leaf is the same for two batches that
differ in a reference, key, request id or time. Accounts and amounts enter it through the state roots and the operations digest, and opening either shows a neighbour's balance or transfer, which no receipt may show.

It takes a circuit with salted leaves, or with the receipt root as a public value. The forgery needs a dishonest quorum, which could also execute the transfer.

**A minted state.** No audit can fail because of one. A quorum signs it offline, and every byte that an auditor gets is the same as without it.
Whoever is shown that certificate refutes it with `verify --url`, and `history verify` refutes an archive that holds it.

**Test.** `forged_receipt_root_differs_from_the_header_of_an_honest_validator` and `forged_receipt_is_refused_with_an_archive_of_its_forgers`. `path_comes_from_a_synced_validator_a_file_or_archives_and_a_missing_one_fails` checks the result.
`forged_receipt_root_is_refused_by_the_path_alone` is a known failure.
