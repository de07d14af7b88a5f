# Answers that cannot look whole when they are not

A model-made review closed months on real processes. A CSV statement had 100 of 40,000 rows, a close at 17:00 looked final, a
mistyped `TZ` meant UTC, and after a prune every search failed.

## CSV over HTTP

| Option | Why not |
| --- | --- |
| Build the body in memory | A busy account has millions of rows a month, and a validator allows 1,024 reads at once |
| Spool it to a file | A member could fill the validator's disk |
| **Stream it, and abort on failure** | Chosen. HTTP/1.0, which nginx uses by default, cannot signal an abort, so only there it is buffered, up to 16 MiB |

`limit=5000` used to be clamped to 1,000, which is the same fault. It now gives every row.

## A period that has not ended

The height at a time now always rests on the certificate of a later batch. The validator reuses the empty batch with which it proves
an expiry, so an idle ledger can close a month.

Refusing every open period is simplest, but breaks "this month so far" with `--to-date`, which the manual showed. A statement has a
result object, so it gets `is_final`. A balance at a future time has no meaning and is refused, which also stops the guide's close at
its first command. CSV over HTTP has only headers, which is how the 100 rows went unnoticed, so it is refused too.

## Pruned history

A query without a start begins at the first kept height and says so. A search that then finds nothing still fails: the manual sends
people to it to learn whether a call was paid. Validators prune at different heights, so the client takes the lowest first height from
which f + 1 of the refusing validators can answer, and repeats the query with that explicit start.

35 days could not cover April on 10 May. The default is now 65. Raising the minimum alone would have stopped validators with
`max_history_days = 40`, so the default yields to that setting.

Archives that do not start at height 1 are undone from a verified table at their end. Storing a snapshot in each archive would work
offline, but adds 20 MB to each hourly file.

## Outputs

A list of protected kinds cannot name a payment file, which has any header and encoding. The rule is inverted: each output names
what it may replace. Renaming the old file instead of refusing loses nothing either, but the next job would not find its input.

## Proxies

A server could choose the system's roots by omitting the endorsement, so the client must choose: `#proxy` in the URL. The same mark
selects HTTP/1.1. Opening another HTTP/2 connection at 100 streams would guess the proxy's limit, which hyper-util's pool does not
expose, and would still fail calls at each GOAWAY. It also deletes the fallback between the protocols. Waiting reads of one process
share one long poll, so they hold no connection each.
