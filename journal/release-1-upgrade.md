# Upgrading a ledger that release 1 left unfinalized

## Problem

The upgrade step is to replace the binary, in any order, even after `kill -9` under load. Release 2 reads a release 1 block as a batch
whose id is the block's, and a block without a batch as a placeholder. `fixtures/v1` is a ledger that stopped while idle, so no test had
an unfinalized batch.

## Method

`compatibility/upgrade/release_1.rs` runs four validators of release 1 at 100 transfers/s, with a `submit` in flight. It kills all and then
upgrades them, or upgrades one at a time, and kills a quarter of them again. It reads each voting log just before the upgrade. Afterwards,
every validator must hold every header that any had signed and every committed batch. Every receipt must match the replayed history,
and the resumed `submit` must pay each row once.

| Runs | Count |
| --- | --- |
| All, none of which failed | 119 |
| With a proved, a committed, a certified unfinalized height | 70, 17, 23 |
| With a placeholder between two unfinalized batches | 33 |
| Also audited from the genesis root | 15 |

Of the first 60 runs, only 2 had a committed height that was not proved: proofs arrive too soon. So 40 of the later runs were confined to one
or two cores. The fixture needs all stages at once. Over 100 attempts on all cores gave none, and one core gave it in 152 s.

The CI test fails if a release 1 batch gets a version 2 header, or if recovery drops the placeholders.

## What it found

**A rollback halted the ledger for good.** Release 2 kept file version 1, and announced its new encodings by markers. Release 1, started
again on such a directory, did not refuse it. It takes a voting log that it cannot decode for damage, and discards the safety record. After
that on all four validators, neither release saved a transfer.

| Option | Result |
| --- | --- |
| A warning in the changelog | An operator's first reaction to a paused ledger would still destroy it |
| Version 2 only in `ledger` | Protects `data_dir`, but release 1 would call a new archive damaged |
| Version 2 in every new file, and `ledger` rewritten first (chosen) | Release 1 exits and names the version. Release 2 then continues |

**Release 1 clients cannot decode a version 2 header.** The first version of the test kept release 1's `bench` running across the upgrade, and
it suspended every validator. The header is what the quorum signs, so a validator cannot translate it. The upgrade step now says so.

## Wrong guesses

- An idle ledger of release 1 would gain a placeholder in each term, and a validator that missed over 64 could not pull them all. The store
  got a larger allowance before the premise was tested. But after 269 idle terms of the real binary, the validator that had missed them
  voted within 0.5 s without that allowance. It was removed.
- The test first expected release 1 to refuse every directory on which release 2 had been launched. Two runs, not counted above, hung because
  the kill came before release 2 had opened it. Release 1 was right to start.

## Lock release 1 out, then import it once

**Problem.** A request of release 1 has no key, so it conflicts with nothing. The gateway indexed keyless transfers continuously, and confirmed that index with a
quorum before each signature, and still paid a retry that overtook such a request. An opening is in no feed, so its key opened a second account. A deleted
journal could take a request's keys and leave the request, which the database then vouched for.

**Wrong guess:** that no rule can exclude release 1. It finds its member by the transfer key of genesis, so a rotation of that key excludes it and its held requests.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The answer before the rotation | 410, naming the command. The key cannot be checked, and a new key gets the same answer | 503: callers would retry for ever, and nobody would read the message |
| How far does the import read? | Through the rotation, since release 1 can still send after the first seal | Through the first seal, as before |
| Pruned heights after the first seal | No gap, as before: every client had to be upgraded by then | A gap, which would refuse the keys without a time for good on a ledger that has long been upgraded |
| Openings | An account of the member that neither genesis, a lane nor the database explains | Refusing every opening without a UUIDv7 on such a ledger |
| A database that has lost keys | Each start compares every request with its keys, in time linear in the database | Checking only the journals' lengths, which misses a deleted one. That check stays, for a journal that held whole requests |
