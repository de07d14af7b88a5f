# A floor for reads across gateways

**Problem.** A model-made review paid at one gateway and read at another, while the member's validator was cut off. The payment was saved at height 11, and
the read returned height 7. A gateway's floor was its own verified height, and it accepted any certificate under 2 s old.

**Constraint.** A caller that carries a height needs only `min_height`. Most callers carry none, and their default must be safe. No certificate shows that it is the newest, so
such a read needs a quorum.

| Option | Cost | Verdict |
| --- | --- | --- |
| Poll a quorum for each read | n calls a read | Rejected: all-to-all traffic |
| One poll for all waiting reads, at most one per n ms | At 400 members that all read, 1,000 calls a second at each validator, and up to 400 ms of pacing (calculated) | Kept up to 16 validators, and for a member that cannot sign |
| One placeholder request for all waiting reads | One finality, and at most 400 requests in flight. On an idle ledger, a batch and a proof | Kept above 16 validators |
| Wait for any certificate with a later timestamp | Nothing under load | Rejected by reasoning: a leader's clock may be 2 s ahead |

The poll already existed, for the statement that a key is unused. Both uses now share the barrier, so key look-ups on a large ledger stopped calling every validator.

A frozen member, a retired key or a wrong clock cannot get a request ordered, and that is when a member most needs its balances. So the gateway polls in those cases.
It does not poll merely because a placeholder is late: an overload must not create work.

`min_height` and the header are middleware, so a new route cannot omit them. The barrier is called by each route, after the query is parsed: a malformed query then gets its 400 at once,
and a read of a past height needs no quorum.

**Measured** at c9fd8518 with `scripts/measure-read-barrier --validators COUNT --accounts 1000`, on one idle machine with 32 vCPUs at 1,000 transfers a second. Medians of 21 reads:

| Validators | Barrier | Without `min_height` | With `min_height=0` |
| --- | --- | --- | --- |
| 4 | A poll | 2.5 ms | 1.6 ms |
| 17 | A placeholder | 108 ms | 1.2 ms |
