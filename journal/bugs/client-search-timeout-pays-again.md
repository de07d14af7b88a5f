# A timeout of a search counted as pruned history

Found by a model-made test of the client library at 9e58f39.

**Symptom.** The own validator had pruned a payment, the validators that kept it were paused or killed, and a gateway paid it again.

**Cause.** At the deadline, the refusals so far became the result.

**Fix.** While silent validators could complete f + 1 equal answers, the deadline gives `UnconfirmedPruning`, which no caller skips over. Reads with a
proof likewise report pruning only if at most f validators have not said so.

**Cost and limits.** A read from such a height fails while that validator is down. The error names a start that works. A read without a start
[continues](reads2-other-validator-down-fails-reads.md).

**Test.** `history_that_an_unreachable_validator_may_keep_does_not_count_as_pruned`.
