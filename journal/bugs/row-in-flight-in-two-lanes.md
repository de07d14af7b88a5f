# A row in flight in `submit` and under a key was paid twice

**Found** by a model-made review of 9e58f39, whose guide admitted it. In 20 races of `submit` and `POST /v1/runs`, a payee received 39.

**Cause.** Each checks the ledger and then signs. Keys excluded each other only within a lane, and the two use different lanes.

**Fix.** A new rule of validity. A keyed call carries *row guards*: the keys that its references and ids would have in the lane `rows`. A row guard and
such a key exclude each other. Each writer reads the other lane before it raises its checked height, and checks again after a conflict.

| Rejected | Why |
| --- | --- |
| One key window for both lanes | Keyed transfers with one reference would execute one per batch, and a program's equal keys in two lanes would conflict |
| The gateway's 512 classes on rows | A run's own requests would exclude each other, and unrelated transfers would starve it |
| A reservation, and then the payment | A request needs an operation, and each payment would take two batches |

A request has room for 320 row guards. A larger file guards the 64 keys of all runs and 256 keys of which each keyless call has one, and so takes turns with them.

**Result.** 40 races of `submit`, a keyless `transfer` and a gateway's file or a keyed `transfer`, 15 of them with a validator killed, paid each invoice once.
Validators of 9e58f39 ignore the rule, and paid about half twice. At first some of those commands reported a refusal, so a writer now takes
a conflict between lanes as final only once a validator has refused its request. A run of 20,000 rows beside 20 files of 1,000
planned again 5 times and took 7.7 s.

**Cost.** Validators look up each key of the lane `rows` twice. A command reads the lane `keys` with each poll. With all changes since 9e58f39, 50,000 rows with ids and
two-word references took 8.9, 6.3 and 5.2 s, alternating with 4.8, 3.4 and 4.2 s, on 4 cores at a load average above 100: such a row takes four calls in place of two.

**Further keys.** A row without a stable reference carries a key for its payee and amount, which every keyed call guards. 50,000 such rows took 5.9, 6.0 and 6.5 s,
alternating with 3.3, 5.9 and 5.5 s at 8d311ee, on 4 cores at a load average above 40. An id also has the key of its ASCII characters, which its damaged forms share.
A linked group whose keys do not fit in a request carries 257 others, of which each checked payment has one, and so takes turns with those.

**Open.** A keyless `transfer` shares no key with a row that resembles it only by the amount. Both are in the lane `rows`, so that key would also make
such transfers exclude each other. That was built and undone: 200 transfers with one payee and amount but different references, 32 at a time, took 146 s in place of
5.9 s, and 17 failed. Nor does a misread text without ASCII characters share a key with its original.

**Test:** `payments::concurrent`, the clerk tests in `races.rs`, `gateway::runs::row_in_flight_in_submit_and_under_a_key_is_paid_once` and
`row_guard_and_row_key_exclude_each_other_and_nothing_else`. The clerk model applies the validators' rule, and detects a ledger that ignores it.
`row_in_flight_without_its_reference_is_stopped_by_a_keyless_transfer` is a known failure.
