# `/ready` stayed 200 while a full call log refused every token

**Found** by a model-made test of [the sharing of the call log's disk](gateway-paying-token-fills-call-log.md), which caused it.

**Cause.** A name past its share is refused before any write, and readiness looked only at failed writes. Expired names also counted as sharing the disk.

**Fix.** `/ready` fails once every unexpired paying name that has written of the last 256 MiB is refused. Failing for any refused name would let one token take the gateway from the others.

**Cost.** A load balancer then also withholds the gateway from an idle name, which could still pay.

**Test:** `readiness_fails_if_the_call_log_refuses_every_active_name`, with a simulated disk size.
