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

**Open.** A row that resembles the other payment only by its amount shares no key with it, nor does one beyond the first 256 reference keys
of its linked group. Keys for amounts were not built: they would halve the rows of a request without references, and make equal amounts to one payee take turns.

**Test:** `payments::concurrent`, `gateway::runs::row_in_flight_in_submit_and_under_a_key_is_paid_once` and
`row_guard_and_row_key_exclude_each_other_and_nothing_else`. `row_in_flight_without_its_reference_is_stopped` is a known failure.
