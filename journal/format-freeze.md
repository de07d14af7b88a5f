# Freezing format version 1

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
