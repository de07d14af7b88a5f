# A trickled response extended any timeout by 70 s

Found by a model-made review of the client's downloads.

**Symptom.** A call with a timeout of 2 s still ran after 10 s, while a validator sent 320 kbit/s.

**Cause.** A timeout pauses while a response arrives, and every call allowed the 70 s that a page of keys needs. A faulty validator could spend them on a balance or a payment, in one invalid response after another.

**Fix.** A call's pause is the time of its largest response at 256 kbit/s: 2 s for payments, balances and certificates, and 33 s for a call's receipt.

**Limit.** Pages of history and grants keep 70 s, and the table of accounts its own time. While no other validator answers faster, a trickle looks exactly like the slow link that the manual supports.

**Test.** `call_ends_at_its_timeout_while_a_validator_sends_an_endless_response`.
