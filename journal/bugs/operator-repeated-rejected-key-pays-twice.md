# The repeats after a restart paid a rejected transfer and its retry

**Found by** a model-made tester that followed the manual. A transfer lacked funds, a deposit arrived, and a new key paid the invoice. After the restart the depositor repeated first, so both keys applied.

**Cause.** The manual said to repeat every saved key, and no step can order the repeats of different members.

**Fix.** The key cache keeps each discarded rejection that depends on the ledger's state, and gateways and commands refuse that key. The manual says to repeat only what had applied.

**Cost.** A call of which only some transfers were rejected is refused too, and the others need a new key. On a ledger that was restarted, each new call takes one more read of the cache.

**Limit.** A host that has lost its key cache cannot tell such a key from a new one.

**Test.** `rejected_transfer_and_its_retry_pay_once_after_their_repeats`.
