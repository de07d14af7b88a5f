# Anonymous calls gave members and probes 429 behind a proxy

Found by a model-made test of the core at 9e58f39.

**Symptom.** 400 empty calls of `/v1/changes` a second made about 90% of reads and probes fail.

**Cause.** That path cost 1,000 calls, and all callers of an address shared one bucket.

**Fix.** Calls with a token, calls without and probes have their own buckets, as do signature checks. A change is charged for its approvals and
actions, once it has parsed and applies.

**Cost and limits.** A flood of [forged tokens](reads2-invalid-tokens-drain-rate-limit.md) through a proxy still delays the first call of a new token.

**Test.** `anonymous_calls_do_not_use_up_the_limit_of_members_or_probes`.
