# One stopped validator made every read without a start fail

Found by a model-made test of the fixes to reads, at 1c2dfb4.

**Symptom.** One validator kept a little more than the others, and another was down. Statements, feeds and a search for today's payment failed after
twice their timeout.

**Cause.** The [fix for timeouts](client-search-timeout-pays-again.md) waited for any validator that could complete f + 1 answers, in every read.

**Fix.** A read without a start names what it omits, and fails if it is a search without a match. So it ignores up to f validators that fail or are
silent for 2 s. Reads that guard payments have a start, and still wait. The search for the first kept height no longer takes a second timeout.

**Test.** `read_without_a_start_continues_while_one_other_validator_is_faulty`.
