# A paid call got 503 `overloaded`

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** A payment of 300 transfers on a connection with 32 MiB of unread feed pages was applied, and answered with "this attempt changed
nothing".

**Cause.** The HTTP server replaced any large response past that limit, whatever its method.

**Fix.** Only a read's response is replaced. Refusing writes before their handler was rejected: the API promises that they pass a backlog of pages,
and the limit on all buffered bytes already bounds their responses.

**Test.** `response_of_an_executed_write_is_not_replaced_past_the_unsent_limit`.
