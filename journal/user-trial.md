# A new user's trial of release 2

**Problem.** Tests follow their author's path. This model-made trial followed the manual alone, on real processes, and acted out its warnings.

## What was run

| Step | Result |
| --- | --- |
| `demo` on 2 cores | Passed in 16 s |
| `cargo install --git` without `RUSTFLAGS` | `demo` warned, named the fast build, and passed in 70 s on 4 cores. `node` refused with exit code 2 |
| The guides of release 1 and of the preview, by their own `scripts/test-guides`, against this binary | Every command passed unchanged |
| A ceremony with release 1, payments, `kill -9` of everything, and the changelog's steps through the switch to circuit 2 | Old keys, journals and receipts resolved, and nothing was paid twice |
| Two gateways with named tokens; one from an old copy of its directory; a key rotation and a revocation under a running gateway | Each key paid once, and each limit held |
| A month-end through the commands and the gateway, from archives, and with the member's validator stopped | Equal figures |
| A second `init`, outputs over a key or an input, a backup inside `data_dir`, an early prune, a read without a token | Each was refused, or changed nothing |
| 61 spellings of a payment file and 42 of an accounts file, as people and spreadsheets save them | None was misread. Each of the 29 refusals named its line or its cause |
| The status page in Chromium, under load and without a quorum | It showed the load's rate, the stall, and the two missing members |

## What it changed

| Finding | Repair |
| --- | --- |
| A gateway whose clock was ahead spent tomorrow's daily limit today | [The expiry confines a call to its day](final-refusals.md) |
| A file and `transfer --key` paid one invoice at the same time, and both exited with 0 | [The later one reports it](runs.md#a-key-and-a-row-for-one-invoice) |
| The API page said that `f + 1` statements prove absence, which retired keys can supply | It says a quorum, as the client requires |
| After `revoke-key`, a read advised asking for a reader entry | It names the revocation |

## Left as it is

| Observation | Why |
| --- | --- |
| `history verify` without `accounts.bin` exits with 0, a warning and `"replayed": false` | That is release 1's documented command. The auditor's guide gives `--genesis-accounts`, which makes it an error |
| `statement --to-date` for today writes a CSV file, with `"is_final": false` in its result | The preview's guide does that. [whole-answers.md](whole-answers.md) has the options |
| A run from a journal of release 1 is dated by its expiry, up to a minute late | A journal has no timestamp, and its heights may be pruned |
| A read with a revoked key fails only at `--timeout` | The client trusts no single validator's refusal, and the error now names the cause |
