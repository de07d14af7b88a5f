# A removed separator hid a paid reference

**Found** by a model-made test of payment files at 9e58f39. `INV20270153` was paid after `INV-2027-0153`, and `Müller 7` in NFD after its
NFC form.

**Cause.** References were compared as lists of ASCII tokens, which every separator ends.

**Fix.** `reference.rs` compares the texts themselves, and fingerprints only select candidates. A reference is also indexed without its
separators. The old fingerprint stays, since pruned runs' samples hold it. `1-12` and `11-2` resemble each other only with equal amounts and
[without a word](files7-recurring-references-refused.md), and `--skip-paid` never pairs them.
One coarse guard key for both spellings was rejected: a run sends a key once, so an unrelated row would
have used it up.

**Cost.** A reference with two adjacent words or numbers takes a second guard call. On one devnet, on 4 cores at a load average of 80,
50,000 such rows with ids took 7.3, 11.1 and 9.0 s, alternating with 6.4, 6.9 and 4.8 s for 9e58f39. The command's CPU time was 2.1 to 3.5 s
against 1.2 to 1.3 s, and the index had 40 MB against 31 MB. That includes the index's checksums.

**Test:** `references_match_symmetrically_and_then_share_a_fingerprint`, `retries::ids_of_every_row_and_script_decide_before_contents`, and
the model of clerks.
