# A call executed after its 403

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** A gateway stored a call and was killed. The limit was lowered, another gateway refused the key, and the first paid it at its next start.

**Cause.** Permissions were checked only at admission, and a refusal leaves nothing on the ledger.

**Fix.** The submitter asks for the token's present permissions before each signature, and twice a second while it sends. It abandons a call that has
lost them. A request that is already signed can still execute, so a gateway keeps each name's superseded permissions for 130 s, in `permissions.json`,
and answers 504 for a call that only they allowed. A fence on the ledger would be quicker, but a request needs an operation, which would appear in
statements.

Two cases remained. A gateway with a new data directory knew no earlier permissions, so the `token` commands now record each name's limits in a comment of the
tokens file. A gateway applies each entry that is new to it, at every reload: a first version did so only at a start with changed limits, and a model-made test
then missed a limit that was raised and restored. And a faulty validator could keep a request under another day's budget through a repair of the ledger's time. A refusal now waits until the first
height after the repair has left the validators' key window, and has an idle ledger finalize empty batches for that. The same wait at every start would cover both
cases, but would delay the refusals of each new gateway.

**Open.** A gateway may know nothing of the limits under which another has signed: `held_request_of_an_unknown_writer_does_not_execute_after_a_refusal`.
Until that request is ordered, the gateway sees the same as if it did not exist: a faulty validator may hide it, and a limit that is raised and restored by hand leaves the same tokens file.
The file's modification time does not help, because the edit may be on another host's copy. So a true 403 must exclude the request, in both cases alike. The ledger excludes it only after a change of the
member's key, a use of the idempotency key, or a wait until its checked height has left the key window.

- A change of the key needs the admin key, and stops the member's other gateways.
- A use of the idempotency key needs an operation in the member's statement, and every gateway would then answer a corrected call with 409.
- The wait was built, with the barrier of the time repair before every refusal, and undone. On an idle devnet of four validators, a call above `max_call_amount` got 504 at the default `wait_ms` in 3 of 3 attempts.
  With a longer wait it got its 403 after 11.4 and 11.9 s, instead of 2 ms. A caller that repeats the call after a 504 starts a new wait.

**Cost.** For 130 s after limits are narrowed, such a call waits for its `wait_ms` and gets 504 instead of 403. After a repair, the first refusal takes about 20 s.

**Test.** `gateway_that_missed_a_raised_limit_does_not_refuse_a_call_under_it`,
`new_gateway_does_not_refuse_a_call_that_another_has_signed_under_earlier_limits`, `request_from_before_a_time_repair_does_not_execute_after_a_refusal`,
`call_that_a_lowered_limit_excludes_is_neither_resumed_nor_refused_early`,
`signed_call_that_loses_its_permission_is_abandoned_with_an_unknown_result`.

**Speed.** 9e58f39 and a build with this and the other fixes of the gateway, alternately, on an idle 32-core AMD EPYC, at 15,100 single-transfer calls a
second. The share of each fix was not separated.

| Added by the gateway, in ms | 9e58f39 | Fixed |
| --- | --- | --- |
| p50 | 10.0, 10.9, 11.7 | 13.8, 14.8, 15.7 |
| p99, with a target of 20 | 11.2, 13.6, 13.6 | 11.9, 18.3, 18.3 |

```sh
scripts/measure-devnet --warm-up --validators 4 --accounts 100000 -- --rate 17430 --duration 15 --dominant-share 1 --gateway 0 --verify
```
