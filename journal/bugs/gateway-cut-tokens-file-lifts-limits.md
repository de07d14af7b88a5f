# A tokens file that was cut short lifted limits

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** Cut after a token's digest, the file let that token pay 900,000,000 from another account. An empty file left the gateway ready.

**Cause.** Every limit was optional, and nothing marked the file's end.

**Fix.** The first line announces a last one. Both are comments, so gateways of earlier releases still read the file, and an operator may still edit a
limit, which a checksum would prevent. A file without them may not remove a limit that the gateway knows. A gateway without any token is not ready.

**Test.** `file_that_is_cut_short_admits_no_token_and_fails_readiness`, `file_that_is_cut_at_any_byte_is_refused`,
`cut_file_of_an_earlier_release_lifts_no_known_limit`.
