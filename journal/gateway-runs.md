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
the whole account table, as `submit` does, so a gateway runs one prediction at a time.

## Model-made review

It covered this route and the client's changes for later epochs, by reading and on a devnet of 4 validators with 2 million accounts.

| Finding | Evidence | State |
| --- | --- | --- |
| The report is the default output and a valid input. Corrected and sent under a new key, it paid its applied rows again | A row was paid twice, with status 200 | Fixed: a file with a row whose `status` is `applied` is refused |
| The reader logged a warning for each unknown column of a body | Two calls wrote 370,000 lines, 22 MB | Fixed: the gateway logs none |
| `submit` pays a row without a reference again after a gateway has paid it, even with the same `id` and key | Exit code 0 both times | Fixed: every row needs a reference (see below). The call's annotation cannot mark it as a file without a new stored format |
| A read that needs agreement retries removed validators for ever, and they can fill all of its 2f + 1 concurrent calls | A gateway's statement gave 503 after 10 s, once the 4 validators of genesis had been replaced | Fixed: it asks only the latest committee |
| A small run waits for the checks of large ones, of any token | 10 rows took 1.9 s behind 8 dry runs of 1,024 rows | Documented |
| Another token's UUID key with another body gets 409 here, but is paid by `/v1/transfers` | One call to each | Left, because nothing is paid and the caller is told |

No fault was found in these:

- Under a saved key, a re-sorted file gets 409, and one saved again with semicolons and CRLF gets the first result.
- Of 60 variants of a file as users save it, 33 gave the same dry run, 16 were refused with 400, 6 had other line numbers, and 5 had other references.
- Ten oversized or damaged bodies caused no panic, and each was answered within 0.7 s.
- By reading: a token's accounts and call limit are checked before any prediction. An epoch is appended only after its seal is verified, and a validator
  outside the latest committee can supply nothing but seals and signed addresses.

Five runs each, at a load average of about 110 on 32 cores. The gateway's peak memory was 211 MiB.

| Rows | With the check | Without it |
| --- | --- | --- |
| 10 | 0.06 to 0.26 s | 0.09 to 0.23 s |
| 255, the most that are read one by one | 0.19 to 0.26 s | 0.16 to 0.23 s |
| 1,024 | 0.57 to 0.69 s | 0.18 to 0.40 s |

## A second payment under the defaults

The key alone identified a run, so the guide could only warn of three ways to pay twice: the whole corrected file under a new key, a file
that `submit` had paid, and `submit` of a row without a reference that a gateway had paid.

| Option | Verdict |
| --- | --- |
| Require a reference, and search the feed for each distinct one before paying | Chosen. It stores nothing, works on any gateway, and lets `submit` recognize every row |
| The payment index of `submit` in each gateway | Not built. Its comparison is wider, but each gateway would store and follow all of the member's payments |
| Record each row's `id` in the call | Not built. It needs a new stored format |

The search ends at a height that a quorum confirmed during the look-up of the key, so it sees every payment that was saved before the call. It is a check like
the others: it follows the token's scope check, and a refusal follows the second look-up. A gateway reads 8 pages at a time, for all runs together, outside
the prediction's lock. Two keys in flight together, pruned payments and changed fields remain undetected.

Three runs each on a new ledger with 2 million accounts, at a load average of about 19, so they do not compare with the figures above. A long history was not timed.

| Rows | Both checks | Neither | Refused, with every row paid |
| --- | --- | --- | --- |
| 10 | 0.09 to 0.18 s | 0.09 to 0.16 s | 0.01 to 0.02 s |
| 1,024 | 0.60 to 0.73 s | 0.13 to 0.17 s | 0.31 to 0.48 s |

On a ledger of release 1, a gateway without that release's directory cannot show that a key other than a UUIDv7 is unused. So the second look-up turns
a 422 into a 410 there. Nothing is paid either way.
