# Acting out the manual's warnings

**Problem.** Release 1 shipped double payments as notes in its manual. This model-made check lists the warnings, caveats and safety options of the
guides and of `--help`, and asks of each whether the defaults can give a wrong result, lose data or leak.

Two ledgers of 4 validators came from a ceremony, on 6 cores. The first started 80 days in the past under libfaketime and held 1.1 million
transfers, so pruning ran with its default age. A plain result was observed there. *Test* means that an end-to-end test acts it out, and was run.
*Trial*, *payments* and *promises* refer to [user-trial.md](user-trial.md), [payments-check.md](payments-check.md) and [promise-check.md](promise-check.md).

## What failed

| Steps | Result | Now |
| --- | --- | --- |
| `gateway --tokens gateway.token`, instead of `--token-file`. Also as `--profile` or `--config` | The parser's error quoted the line, so the token that spends everything went to the log | One TOML parser, which masks long hexadecimal numbers |
| "After a leak, `revoke` the name and `add` it again" | The new token had no limits. `renew` kept them, but left the leaked token valid for a day | `renew --revoke-old`. `add` warns about a token without limits, and `renew` about the old one |
| A reader's `statement`, with one URL in its profile | Accepted from that validator alone, because any `preferred_validator` counted as the caller's own | Only that of the transfer key's member does |
| `feed --cursor 99999-0` at height 182, as after a rehearsal | "Caught up", so every transfer below that height would be skipped | `height_not_reached` |
| `feed --reference` in an archive that starts after the payment | No match, a warning and exit code 0, although pruned validators refuse the same search | Refused, with the cursor that accepts it |
| `access token >FILE` | Mode 644, whereas `token add >FILE` gives 600 | Both commands set mode 600 |

## Payments

| Warning or option | Result |
| --- | --- |
| 200 may be a rejection, which is final for its key | It stayed `insufficient_funds` after the account was funded |
| A key with another body, in quotes, or through `transfer --key` | 409; the first result; the first result |
| A new key pays a paid reference; a key belongs to its token's name | Both paid, as stated |
| A misspelt `linked`, a repeated field, a fraction, `dry_run`, a long reference, no key | 400 each |
| `linked` | One bad transfer failed a group of 1,024 |
| 504, `unknown` and a look-up without a quorum | Each was paid once after the outage. The look-up gave 503, not 404 |
| `request_expired`, `overloaded`, limits at midnight | Test; trial; promises |
| A gateway from an old or lost directory | The first result; payments |
| A UUIDv7 older than the retention | 410 |
| A new gateway or host after pruning | 410 or a refusal for old keys, runs and references. A new UUIDv7 paid. After `history import`, the first results |
| `--ignore-pruned-keys`, `--key-retention-days` | A gateway paid a pruned key again, as the flag permits, but not an old UUIDv7. `submit` still refused a pruned run |
| A partly failing file; `--expect-total`; `--expect-rows` | Nothing was paid |
| The rejected file twice, corrected in two ways, and the whole file afterwards | The row was paid once |
| A resembling row: the same id, a gateway's reference, a reference rounded to 15 digits; `--skip-paid` with another amount | Refused |
| `--repeat` with `--key`, twice | Paid once |
| `transfer` with a paid reference; `--skip-paid`; `--repeat` without a key; an empty key | Refused; the first result; refused; refused |
| A result that cannot be printed | It went to standard error, with exit code 0 |
| A file and a key in flight together; spellings of a file | Trial |
| A column `ref`, a reference `1.23457E+17`, an unknown column | Refused; refused; a warning |
| Formulas in references | Escaped in reports and statements, also after a semicolon |

## Secrets and access

| Warning or option | Result |
| --- | --- |
| A key or token file of mode 644; a gateway beyond loopback without TLS | Refused |
| A transfer key in place of 14 other inputs | No error quoted it. No log held a key or token |
| Modes | 600 for keys, tokens, history, archives and the call log; 700 for caches |
| `--read-only`, `--accounts`, call and daily limits, amounts that overflow | 403, also on a second gateway |
| `renew`, `revoke`; an invalid or missing tokens file | Applied in 1.2 s; 503 |
| A rotated or unwritable call log | Followed; no call was sent until it could be written |
| Routes without a token; a token that expired, is for another validator, or lasts 32 days | 401, or no transfer in the response; refused |
| A reader that is admitted, revoked, or pays; a `node.toml` that does not parse | As stated. The last kept the reader, and logged an error |
| `trust_loopback` with a proxy's header or another `Host`; `#proxy` | 401; test |
| `revoke-key`, `rotate-key` | The old key and its access token were refused. A gateway without the new key was not ready, and a key sent to both was paid once |
| Another member's admin key; too few approvals; a change applied twice | Refused; refused; one epoch |
| The notice of an admin key | `status` named it. Neither key could install anything |
| A removed member; a frozen one | It could pay; it could not |

## Reads and audits

| Warning or option | Result |
| --- | --- |
| A day that has not ended; no time zone; dates in the wrong order; a time in an outage | Refused |
| Each row of "After pruning" | As stated |
| Archives that end before a date or height, or none | Refused |
| The member's validator is down | Statements, searches, past balances and payments worked |
| An old bundle; `--min-height`; another genesis root | Valid; refused; refused |
| A receipt of a rejection | Valid, with `"all_applied": false` and a warning |
| A pruned or false state root with `verify --url` | Exit code 1. With `--archive`, the pruned one passed |
| `audit --follow` of an unreachable validator | A warning after 60 s |

## Stored data

| Warning or option | Result |
| --- | --- |
| An output over a key, a link to one, an input, a receipt or another kind of output; `assemble` over another genesis | Refused |
| An export or backup over an existing path; `restore` into a used directory; `restore` or `import` while running; a data directory as a backup | Refused |
| `prune` or `import` with a damaged archive | Refused |
| `prune` with a partial archive, the default age, and `--min-age-days 0` | It stopped at `archive`, `minimum_age` and `snapshot` |
| A limit of 1 MiB; of 1 day; an `archive_dir` that is unwritable or inside `data_dir` | It kept 65 days; refused; a logged failure |
| Damaged history | `backup create` and `export` exited with 1. The validator fetched the height, and the next backup was whole |
| A backup after pruning; a restore | It kept its earlier heights, and counted the gap; the validator rejoined |
| A second `init`, also with `--first-start`; `init` without `validator.unused` | Refused |
| An old copy of `data_dir`, or of `validator.unused` | The validator recovered from its peers before it was active |
| Two processes with one key; a full disk; wrong clocks; a build without SIMD | Payments; promises; promises; trial |
| Too many lost disks, and a restart | Test |

## Left as it is

| Observation | Why |
| --- | --- |
| `submit --repeat` without `--key` pays each time that it runs to its end, and so does a `transfer` without a key or reference | The first says so explicitly, and earlier releases' scripts use both |
| A file that is cut inside its last amount is valid | Many programs write no final newline. `--expect-total` detects it |
| Statements, reports and receipts get their mode from the umask | They hold no credential, and other users' programs read them |
| `history export` exits with 0 although an earlier archive in its directory is damaged | It reads only their ranges. `prune` and `history verify` refuse it |
| At a gateway, a height overrides a date in the same query | The next page of a statement needs that |
| `assemble` and `devnet` write new files into a member's or data directory | They replaced nothing |

Not acted out: the container image, for lack of an engine; Kubernetes; a fork under `audit --follow`; the repair of a ledger's time, which [time-repair.md](time-repair.md) covers.
