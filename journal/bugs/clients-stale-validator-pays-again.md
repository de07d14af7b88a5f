# A cut-off validator hid payments from `submit` and `transfer`

Found by a model-made test of the client library at 9e58f39.

**Symptom.** The gateway paid an invoice through other validators. 15 s later `submit` read the member's history from its cut-off validator, and paid
it again.

**Cause.** `LaneReader` asked other validators for a newer height, ignored the result, and returned the old page as caught up.

**Fix.** It reads the page again at the newer height, as reads of accounts do.

**Test.** `validator_cannot_hold_a_lane_reader_at_an_old_height`.
