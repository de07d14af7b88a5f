# Exact identity, and one payment lock

## Problem

To catch a file that was paid under another name, `submit` interpreted references and ids: code pages, month names, rounding. Every
fix added a rule, the crate grew to 7,691 lines, and 16 known issues remained. A model-made review then paid `Zaehler 7` after `Zähler 7`,
`Fee © 17` after `Fee (c) 17`, and a truncated reference. Damage to a text is an open set, so no list of rules ends.

The races had the same cause. Guard keys were derived from contents, so each kind of resemblance needed a key, and one without a key raced.

## Decision

Compare only what damage leaves alone ([the rule](../docs/integrate/files.md#the-rule)), and let every checked payment take one lock.

| Option | Why not |
| --- | --- |
| More rules about texts | No end, as above |
| Ids alone | Most files have none, and a retry under a new name would be paid |
| Include the payer in rule 3 | A corrected payer is common. The property test catches this variant |
| Any id exempts from rule 3 | A spreadsheet rewrites `2027-02`. Caught too |
| `--skip-paid` counts any match | It reports an unpaid invoice as paid. Caught too |
| One sequence number per member | Sound, but one command per finality. Stripes let commands run in parallel |

## Choices made while building it

- **Digests first.** `golden.txt` was written by the code of format 4, before any change. A row's key still starts with the digest of its id's ASCII
  words, although nothing searches by that any more, because a retry finds its paid rows by that key.
- **Earlier ids.** Formats 3 and 4 did not record an id in lower case. Their key shows an equal text, which is rule 1. Their spelling shows equal letters
  and numbers, which also joins `FCR+15` and `FCR-15`, so `--repeat` waives that. The spelling is computed without Unicode tables, and so differs from
  format 4's for a decomposed id. That matters only for a later row of a linked group, which has no key of its own.
- **A generated key is recognizable.** Its last four bytes are a checksum. Otherwise a retry with `--key` would count as a chosen key, and so be exempt from rule 2.
  The ledger keeps the key, so a refusal on another host can print it.
- **A new key reads no key history.** A command without `--key` signs in the lane `keys` directly. It needs no key cache, which only one process can open.
- **Held rows keep their run.** Their generated id says `held`, and not the checksum that lets an unchanged rejected row skip the comparison. My first
  sketch reused that checksum, and would have paid the held rows when their file was submitted without a flag.
- **Reservations end by key.** Releasing the oldest reservation at the next saved request is simpler, but a command that was already in flight would always take it.
  So the reserver's last request carries the reservation's key.
- **Check twice.** A run checks the new entries again just before it signs, since planning a large file takes longer than another writer's whole payment.
- **No checkpoints.** Runs no longer record earlier runs again, because a validator keeps its member's history. The reader stays.

## Evidence

`tests/clerks/invoices.rs` races files, commands and gateways over invoices with known truth, and replaces references by any text. It passes 400 seeds,
and catches each of eight planted faults by seed 1. Its first failure was the model's: a program and `transfer --key` paid one invoice under two keys, which are two payments.

The binaries of all four earlier formats then paid runs, ids and references, and this build checked them with their files and on a new host. That found one fault: a row from a journal of
release 1 had lost the comparison without leading zeros.

The disaster test then failed for seeds 4 and 5. The index had recorded nothing about programs' payments, so every check searched from height 0, and a wiped
validator on a pruned ledger stopped a host that had missed nothing. Ignoring that gap would pay a program's invoice again, and storing those payments would
make the index grow with them. So the index records the height through which the feed has none. A member with such a pruned payment still needs its validator.

Ported to the crate of d8d52e02, the property test fails on 275 of 400 seeds: 254 pay an invoice twice, and 21 report an unpaid one as paid. The port has only files and commands
without a key, and follows no advice, because that release had the rest outside the crate.

## Three gaps in the first version

Model-made tests on a devnet found these. Each was an exception to the rule, so each fix removes the exception.

| Exception | Result | Now |
| --- | --- | --- |
| `--skip-paid` ignored the payer and the reference | With ids that number each file's rows, next month's rent was reported as paid | Every field is compared |
| A keyed payment counted by its amount only with a text reference | A row paid again what a program, or `transfer --key` of format 4, had paid | All count. A member whose programs pay many equal amounts needs strict ids |
| Only corrected rows were compared with their own run | A row that was appended to a paid file was paid again | A run records a digest of its file, and any change makes every unsent row comparable |

The first digest counts, not the last. Otherwise `--skip-paid` would record the changed file, and its retry would pay the held rows.
An index of format 4 cannot be trusted to be complete, but it may be the only record of pruned payments. So a migration keeps its entries, reads the
checked payments again, and searches the old heights by amount. A gap in those heights matters for 65 days.

Counting all keyed payments exposed a starvation. A run planned again after any new payment with a fingerprint of its file, so beside a program that
repeats one amount it paid nothing in 40 s of the model. Now only a payment that a rule compares, and that no earlier match covers, invalidates a plan.

Two keys with one reference stay two payments. Refusing them would stop every script that pays instalments, and `/v1/transfers` pays them anyway.

The property test now also prunes, starts from release 1, and follows the printed advice. It catches eleven planted faults.

## Cost

The index held every payment of the member. It now holds the checked ones, and a check asks the member's validator for the others. After 954,500 gateway transfers in 1,909 calls,
a first `submit` of two rows took 0.21, 1.53 and 1.62 s, of which 0.06 s were its own CPU time, and wrote at most 0.45 MiB (4 validators on 4 cores of a busy machine, development profile).
The earlier figure was 62 s and 754 MiB, after 4.4 million transfers. Many small calls cost more than these few large ones, until [the lane `rows` held every checked payment](checked-payment-links.md).
