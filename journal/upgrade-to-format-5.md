# Upgrading each released format at an agreed time

**Question.** 0.5.0 keeps no earlier peer protocol, so all validators restart together. The pause may be at most 10 s.

**Method.** The test `agreed_time` runs 4 validators, `bench` and a gateway of the earlier release, leaves 20 calls in flight, and sends SIGTERM.
It starts the new binary, repeats every key, switches to rules version 2 while it pays, uses a grant, audits from the genesis root and replays the history.
Times count from SIGTERM, and each is one run.

| Format | Load | A new transfer is saved | The calls in flight are resolved |
| --- | --- | --- | --- |
| 1 (a22d1ca) | 2,000/s for 30 s, 100,000 accounts, 4 shared cores, development build of e1099712 | 3.0 s | 96 s |
| 2 (3df3f67) | The same | 1.2 s | 2.2 s |
| 3 (9e58f39) | The same | 1.1 s | 1.4 s |
| 4 (d8d52e02) | The same | 1.4 s | 2.2 s |
| 4, twice | 30,000/s for 60 s, 2 million accounts, 24 cores, release build of 95b644ee | 2.4 and 2.1 s | 3.0 and 2.3 s |

No saved transfer was lost or repeated. From format 2 on, the earlier `bench` got a receipt for every transfer, at 30,000/s within 3.2 s.
Format 1's requests name no key on the ledger, so the new gateway lets them expire before it pays their keys. Its `bench` got no receipt after the restart.

**Wrong guesses.** I first switched the rules while the earlier `bench` still ran. It verified nothing after the seal, as the changelog says.
And I first repeated format 1's calls before rotating the transfer key, which gets 410 for a key that the old gateway had not stored.

**Not measured:** more than 4 validators, separate hosts, and a history of more than a minute.
