# `POST /v1/runs` had a comparison of its own

**Found** by a model-made test of the gateway at 9e58f39. A row was paid again after a transfer with the same padded reference. The guide
admitted three more cases: a changed field, a pruned payment, and two keys in flight.

**Cause.** The gateway searched for the exact reference that the CSV reader had trimmed, from the first kept height, and nothing tied its
payment to that search.

**Fix.** The gateway uses the index and comparison of `submit`, whose pages are proved. A gap refuses the file. A run carries up to 512
guard keys, chosen by its references, so it executes only if its check has seen every run that shares one; otherwise it is checked again. An
amount alone does not relate two keyed payments, which would refuse `0004712` after `0004711`. A token with `--accounts` is compared only
with those accounts, or a dry run would reveal others' payments.

**Cost.** A gateway that pays files stores the member's payments, and reads them all at its first run. One that starts after a prune needs a
copy of an index, or `ignore_pruned=true`. 1,024 rows took 0.67, 0.74 and 0.75 s, alternating with 0.98, 0.84 and 0.78 s; 10 rows took 0.77,
0.81 and 0.85 s against 0.13, 0.78 and 0.78 s. A long history was not timed.

[Row guards](row-in-flight-in-two-lanes.md) cover a row that is also in flight in `submit`, and [ids are recorded](gateway-run-records-no-id.md).

**Test:** `gateway::runs::rewritten_reference_is_refused_and_an_equal_amount_is_not`,
`row_in_flight_under_several_keys_and_gateways_is_paid_once` and `gateway_compares_a_run_with_the_retained_history`.
