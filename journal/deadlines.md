# A deadline for each call

**Problem.** In a model-made trial with two paused validators, a call that its caller had given up after 500 ms was applied 31 s later. The only
control was the gateway's `--expiry`.

**Decision.** A deadline caps the expiry of every request that has the call. Validators already enforce an expiry, so it needs no rule and works before the seal.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Is the deadline part of the key's contents? | No, so a miss leaves no record, and the answer is final only for that deadline | Recording a miss, as for a 403: a write for every late call, and it could not bind an attempt that another gateway accepts later |
| An overdue call on an idle ledger | It is never signed. One shared placeholder advances the ledger's time | Signing it with its past expiry, as for a call that expires: a leader with a slow clock could order it |
| Sharing requests | Calls within 5 s of their deadline share requests only with each other. A token with a daily limit keeps one queue, because its requests exclude each other | One queue: a request takes its least expiry, and no leader is blamed for one in its last 2 s |
| `Batcher`, which signs only once | One request for each distinct deadline in a group | The least deadline of the group, which would expire the others |

A daily limit relied on the expiry: one that is 120 s into a day keeps a call out of the previous day. A deadline can be earlier than that, so
such a call waits until the ledger's time has entered its day.

**Later.** The first and the third choice proved wrong: [a miss is now recorded, and near deadlines share a request only if they are close](negative-answers.md).
