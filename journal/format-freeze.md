# Freezing the formats

## Problem

Stored data of the first release must open in every later one. Storage files, proof files and signatures had a version. Key
files, `accounts.bin`, both configuration files and the audit state had none. Genesis and contributions had one, but checked it
after parsing, so a later file would have been refused for its first new field. The gateway and the peer handshake refused
another version without naming it.

## Naming the version first

| Option | Result |
| --- | --- |
| Parse each file twice, first for its version alone | Works for any key order, but every reader must remember it, and an array of contributions needs its own case |
| A field type that decodes only from 1, placed first | Chosen. No reader changes. JSON and Borsh decode in document order, and TOML does with its `preserve_order` feature. A file whose keys were sorted is still refused, but for an unknown field |

## What the fixtures hold

| Option | Result |
| --- | --- |
| One validator | Small, but pins no aggregate signature or signer bitmap |
| Four complete directories | About 5.7 MB by arithmetic: 422 kB of aggregate and 295 kB per batch proof in each |
| Four, of which one keeps its proofs and aggregate | Chosen: 2.0 MB |

A validator takes a snapshot after 3 million operations, and writes an index run after 262,144 entries. The writer of the
fixtures calls the storage library for both instead.

Starting a validator from the fixtures is not enough of a test. It treats a file that does not decode as damaged, and recovers
without it, so a changed voting log or snapshot format would pass. A second test reads those through the library.

The resume test also passed with the clock set 400 days and 30 years ahead, by libfaketime. That run is not part of CI.

## What went wrong

- I expected every file with a later version to stop a start. A sealed proof segment is not read at start, so the validator ran.
  It is refused at its first read, and `ledger` guards the directory as a whole.
- fjall creates its journal as a sparse file of 64 MiB, and needs its empty directories. A second start truncates the first, and
  placeholder files keep the second in Git.

## Version 3

Version 3 adds seals, and some of them would spoil a ledger that a test must resume.

| Option | Result |
| --- | --- |
| One ledger with every action | A published address would outlive its port, and redirect the resumed validators. One ledger also cannot both start on circuit 2 and switch to it |
| A second ledger that is only read | Chosen: 0.6 MB. The first keeps three seals, and is resumed with and without the commands' caches, so the runs' headers on the ledger are read too |

- A named token lasts at most two years, and a change seven. The writer moves both expiries before anything signs them.
- The earlier unfinalized fixtures needed a proved and an unproved height at one kill. Circuit 2 proves a small batch before the next is cut, and 8 minutes
  of kills gave no suitable one. A proved height has every kind of record, so version 3 asks only for that: 13 kills.
- I expected a repeated `transfer` without a key to be refused, as in version 2's fixture. That one was interrupted. A finished one is paid again by design.
- Not pinned by a fixture: evidence with a seal chain, an applied change of rules or repair of time, `pruned-gaps`, and the gateway's sums over several days.

Git's history has only additions under `fixtures/v1*` and `fixtures/v2*`, and `v1*` equals the preview's commit.
