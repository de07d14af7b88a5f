# Settlement runs through the gateway

**Problem.** `submit` had a control total, a row count, a stop before a partial failure, a report and a file of rejected rows. The gateway
had none of them, so a team that pays through limited tokens had to script them.

**Options.** Only the first was built.

| Option | Verdict |
| --- | --- |
| The file is one keyed call | Chosen. Retries, failover, token scopes and daily limits are those of `/v1/transfers`, and nothing new is stored. The cost is a limit of 1,024 rows |
| Several calls under derived keys | A run could stop halfway at a daily limit, and `max_call_amount` and a changed file would need rules of their own |
| `pay_run` inside the gateway | Its lane has no owners or budgets, so token limits would not hold |

The reader, the prediction and the two writers are those of `submit`. So `runs` and `table` moved from `commands/` to `member/`.

**A check must not refuse a paid run.** A paid run has spent the balances that its retry would be checked against. So the gateway looks the key up
first. That is not enough: another gateway's attempt may execute between the look-up and the read of the balances. So every answer that
sends nothing looks the key up again, with a quorum's confirmation.

The first test of that race, with 8 concurrent dry runs, also passed without the second look-up. With 128, which queue between the two steps,
it failed in 3 of 3 runs without it.

**Limits.** The prediction reserves nothing, so a concurrent payment can still cause a partial run. Above 256 distinct accounts it downloads
the whole account table, as `submit` does, so a gateway runs one prediction at a time. Its time on a large ledger was not measured.
