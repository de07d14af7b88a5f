# A second renewal ended the token in use

**Found by.** A model-made test of the clients at 9e58f39.

**Symptom.** After two `token renew`, the first token got 401 at once.

**Cause.** The file held one replaced token for each name.

**Fix.** It keeps all that are still valid. The list is written only when it is needed, so other files stay readable for earlier releases.

**Test.** `repeated_renewal_leaves_every_earlier_token_valid_until_a_revocation`.
