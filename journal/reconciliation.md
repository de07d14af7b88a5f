# Reconciliation

**Problem.** In a model-made trial, a desk could not follow its own incoming payments, a quarter of an hour had no statement, and a payee had no receipt.
Any token without a list of accounts read the statements of competitors.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where filters run | In the client, on the verified page. The cost follows the member's feed | At the validator, as the search by reference: its answer has no proof, and each filter needs an index |
| A page without a match | Read on for 1 s, then return it empty | Read to the first match, which is unbounded |
| The end of a period by time | Exclusive | Inclusive, like a date. At 25 batches a second, one boundary in 40 would put a batch into two periods |
| `cursor=latest` | Returns at once | A long poll: a caller needs the cursor before it causes the transfer that it waits for |
| A payee's receipt of a call with other payees | 403, unless the token reads all members | Redacting it. A receipt's leaf is the whole call |
| A long reference before the seal | Checked before a call is queued, and for a whole file | Leaving it to the signer, whose failure stops the submitter, and would leave a file partly paid |
