# What an answer needs before it says "unpaid"

**Problem.** Model-made testers showed 24 defects in 0.5.0 in which an answer was wrong, or a call executed after a final refusal. With no fault at all, 10 of 144 parallel
`transfer` commands paid and then reported that they had not. Each path inferred "not paid" from its own clock, a timeout, or what it had read so far.

**Decision.** A negative answer rests on one of five kinds of evidence, which are the scopes of `UnpaidProof` in the client crate. Anything else is `unknown`, 503 or 504.

| Evidence | Claim | Answers that use it |
| --- | --- | --- |
| The lane through a `ConfirmedHeight` | Unpaid so far | A look-up's 404, a grant's or a run's 422, 410 |
| The lane through a finalized timestamp beyond an expiry | These attempts never execute | `expired`, `request_expired`, `deadline_passed` and `refused` rows of `submit` |
| A saved call that conflicts with an attempt, or no signature at all | This process's attempt never executes | `request_expired` and `expired` |
| A saved refusal | This call does not execute for 10 minutes | 403 |
| A saved missed deadline | The key never pays | 409 `deadline_passed`, and that status of `transfer`, `grant` and `open-account` |

## Every place that reports a negative

| Answer | Built in | From |
| --- | --- | --- |
| The library's `Completion::Expired`, and with it `expired` of `request` and `bench` | `From<UnpaidProof>` in `client/src/evidence.rs` | `from_absence`: a quorum's signed statements. `from_unsent_call` for a batcher's deadline before signing |
| A look-up's 404 | `convert_status` in `gateway/src/writes.rs` | `from_confirmation`, and the payment index for a run's name |
| 403 | `describe_refusal`, there | `from_saved_refusal` |
| 409 `deadline_passed` | `describe_missed_deadline`, there | `from_missed_deadline` |
| 503 `request_expired` | `convert_status` | `Resolution::Expired`, with `from_expiry`, `from_conflict` or `from_unsent_call` |
| 422 of a file or a grant, about ledger state | `KeyAccess::confirm_refusal` in `gateway/src/keys.rs` | The proof of a look-up that follows the failed check. While 0.1.0 may still pay the key, there is none, and the 422 makes no claim about the key |
| `expired` and `deadline_passed` of `transfer`, `grant` and `open-account` | `CallEnd` | The proof in those variants |
| `expired` and `deadline_passed` of `submit` | `RunEnd` | The proof in those variants |
| `refused` rows of `submit` | `exclude_earlier_attempts` in `runs/src/run.rs` | A saved request or placeholder with all guards, which is no `UnpaidProof` value. A name that the command has just generated needs none |

These say only that one attempt or dry run has sent nothing, or that the key *has* been used, so they need no proof: 400, 401, 413, 410, 409 `request_conflict`, a 422 for a call that the ledger's rules exclude,
every answer to a dry run, a command's "nothing was paid now" with exit code 2, and the errors of a batcher's queue.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a refusal name its call? | A second call without operations, whose key is a digest of the owner, the key and the contents | The owner and contents in the placeholder's annotation: the cache holds one record per key, and a gateway of 0.5.0 would take the unknown annotation for a use of the key |
| Does a refusal still use the plain key? | Yes, since only that excludes a signed request. Other names sign again | The refusal's digest in every payment: it would halve the calls per request |
| Which clock ends the 10 minutes? | The ledger's. A gateway whose own clock is past them saves a placeholder before it signs | The gateway's: a fast one would pay before `refused_until_ms` |
| A missed deadline | The ordinary record of the key, with a placeholder. So it has the scope of a payment for names, UUIDs and commands, with no further rule | A separate digest, as for a refusal: commands and UUIDs would need their own cases. A new annotation, which was tried: [caches of 0.5.0 drop it](bugs/tcore-upgraded-gateway-calls-paid-key-invalid.md) |
| Who saves it? | The sender, in place of the call | The waiting caller: after a 504 nobody would, and a look-up would have to write |
| When? | After a finalized timestamp beyond the deadline | At once by the local clock, which saves a batch: a fast clock would use up the key of a call that has time left |
| A request that looks stale | It stays pending, and is signed again if its key is unused | Proving it stale: that takes up to 10 s more, and a batch on an idle ledger |
| Near deadlines | Calls share a request within a factor of two of their remaining time, and are signed again when the local clock passes its expiry | One request per deadline: thousands a second in an auction. Only signing again: a chain of close deadlines would expire each request in transit |
| `Unknown` in the library | `submit_request` takes the caller's part, so the old example is right unchanged | A second method: programs that follow the old example would keep the defect |

## Costs

- A missed deadline takes one more batch before its answer, and leaves a record.
- A raised limit does not help the same call under the same key for 10 minutes.
- A profile with fewer URLs than a quorum saves a placeholder for each confirmation.
- For 10 minutes after a refusal or a start, each call costs one more look-up in the key cache.

One devnet of 4 validators per build, with a batch interval of 20 ms, on 4 cores of a machine with a load average of about 75. Medians of 11 gateway calls in ms, three alternating runs.
0.5.0 is a release build and this design a development build, so the difference in payments may be the build's or noise. It was not separated.

| | 0.5.0 | This design |
| --- | --- | --- |
| Payment | 34, 48, 39 | 57, 49, 55 |
| 403 | 49, 32, 47 | 59, 45, 42 |
| 409 for an overdue call on an idle ledger | 147, 152, 163 | 188, 178, 191 |
| 404 | 5, 5, 5 | 5, 5, 5 |

## Limits

- `Completion::Expired` is built from an `UnpaidProof` but does not keep it, because a field would break every program that matches it as the manual shows. `Client::resolve_request` returns the same result as `None`.
- Only `from_confirmation`, `from_expiry` and `from_absence` check their evidence. That the lane was read without a gap is each caller's duty.
