# One check for every way to pay

## Problem

The three rules held in 620 comparisons with a model, but each entry point assembled the checks around them. Model-made testers paid an invoice twice in 13 ways.
Most had one cause: something that a host could not see counted as "no match". That was a gap in the history, a height that it had not reached, an index that another command was rebuilding, or a name in the other lane.

## Decision

`PaymentCheck` in `crates/member/runs/src/check.rs` decides for `submit`, `transfer`, `open-account`, `grant` and `/v1/runs`. Its view has an end, an epoch, a count of the index's deletions, and its gaps.
Each rule states from when it needs history, and any gap after that refuses.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A consistent index | A snapshot counts only at the deletion count of its synchronization | Clearing a gap only after its heights are stored leaves the same race for a restart's deletions |
| The end of the view | A quorum confirms it, only if programs' payments are compared | Always confirming would make `--repeat` and the retry of a paid run wait for a quorum, although the payment lock covers them |
| References | If one payment is a row, both are compared as a file reads them | Keeping `4711.00` in files changes the identity of paid rows. Searching for each row's original text too loses that text in a file of rejected rows |
| A gateway's ids under a saved key | Compared with the index | Adding them to the content digest makes every earlier retry a conflict |
| A debit's class | Without a key | As a keyed payment, it would not match `transfer --key` |
| Keys of programs as names | A repeat reads the keys of the payments that equal its first four rows | A key cache makes a host's first `submit` read every key of the member |

**A wrong guess.** The first migration read the keys of stored calls again, and treated a gap in that read as harmless. A tester paid a name twice through it within minutes ([the bug](bugs/tcore-migrated-index-repays-pruned-name.md)).

## Cost

- Without a quorum, `submit` and a `transfer` with a reference send nothing. Each waits for one confirmation, which with more than 16 validators is a placeholder's whole latency. That was not measured.
- `/v1/runs` with ids updates its index once more before it answers.
- A host that lacks pruned payments refuses more: also repeats with a name or an id.
- The payment index has format 6, and a validator rebuilds its own index once.

`POST /v1/runs` with 1,000 new rows with strict ids, on 4 validators on 4 cores of a busy machine (a load of about 100 on 32 cores), development profile, 7 runs each:

| Earlier payments of programs | Amounts that they had paid, s | Other amounts, s |
| --- | --- | --- |
| 100,000 | 0.30 (0.26 to 0.59) | 0.30 (0.22 to 0.65) |
| 3 million | 0.80 (0.60 to 1.07) | 0.76 (0.70 to 1.24) |

The hits no longer cost anything; at 798aa2b0 a tester had measured 0.18 and 1.9 s on an idle machine. The time includes the payment itself. It still grew by a factor of 2.7, where the aim was 2 at 9 million payments.
That size was not run, and the remaining growth is unexplained.

## The own validator

Two limits remain, and both come from storing no payment of a program. The validator's search has no proof, so an omitted payment is paid again. And once such a payment is pruned, a host cannot pay without that validator.

A prototype stored those payments while it read the verified feed, up to 16 pages in each check. Against the mock ledger, it passed the marked tests of both limits. It was dropped:

- The index grew by about 180 bytes for each payment (73,728 bytes for 404). At that rate 9 million take 1.6 GB on every paying host.
- A check stored 404 of 2,000 payments before its limit. So it helps only a member whose programs pay little between two checks, and without the limit a check reads all traffic, which [took 62 s](exact-identity.md#cost) for 4.4 million payments.
- Stored payments no longer counted as unchecked, so commands stopped reporting a concurrent program, and a run no longer stopped before a row that one had paid. Nine other tests failed.

A proof of completeness needs an index that the header commits to, which changes the rules. Keeping each member's own log on several validators would end the second limit, and let a host compare answers for the first. Neither was built.
