# A mirror, and reads that need no replica

**Problem.** Only a voter could follow the whole ledger. An auditor depended on archives from the audited party, and analytics ran on a validator,
in one queue with the look-ups that payments need.

## Crates

The read routes, the read store and state sync moved out of `node`. They need a store, a signal of the finalized height, and a trait of four methods. The mirror adds only its choice of validators, its listener and one route.

| Question | Options | Choice |
| --- | --- | --- |
| Transport | A new route for batches with its own download; or the messages of state sync over HTTP | The second. Hedging, the rejection of liars and the repair of damage are then the validator's code |
| Check | Verify each STARK, as a validator does; or replay | Replay. It also covers signatures and grants, and validators delete old proofs, so a late mirror could not get them |
| Start | From a snapshot under the aggregate; or from genesis | Genesis, or archives. A mirror that skipped heights could not list all transfers |
| Caught up | f + 1 answers; or a sample of 7 each second | The sample. A reader may be admitted by one validator only, and 134 calls a second are too many |
| Restart of the ledger | Switch timelines in place; or stop the services and open the store again | The second. Each set of services has a chain of one timeline, so no read mixes two |

A first version took the validators' heights through the client's cache of certificates. That cache outlasts a restart of the ledger, so it would take a new header for a fork, and accept a discarded one.
This was found by reading. The mirror now verifies each certificate itself, and compares it with its own store.

**Measured,** once, with the development profile on 4 cores of a busy machine: a new mirror replayed 1.8 million transfers over 2 million accounts in 3.9 s, or 460,000 a second, with 6.2 s of CPU time and 435 MiB.
Those had no keys, and came in batches of 7,000.

**Live,** three runs of `scripts/test_bed/measure_history.py mirror --liar --seconds 10` on a 32-vCPU EPYC, with the release profile: 4 validators on 6 cores each, one of which forges its answers, and 900,000 transfers without keys at 30,000 a second.
On its 4 cores the mirror used 0.20 to 0.27. Its median lag behind an honest validator was 0, and its largest 529 ms. It had caught up 0.2 s after each of two kills.
Its dump replayed to all 2 million balances of the validators, which `bench --verify` had compared with its own replay, and 1,000 balances that it served were equal too.

## Bulk reads

Feeds, statements and exports have threads of their own at niceness 15, below proving, and long JSON pages are encoded there too. A read waits for its turn in the caller's future, so it ends with the caller.
A rayon pool was rejected: a thread that waits in a join steals another read, which may wait for a cache entry that the first is computing.
The first version built an export's body on those threads, which have no Tokio runtime for its timer. The mirror's first end-to-end test found that.

The target is that 400 readers on the leader raise p99 by at most 10%. Runs on 4 shared cores decided nothing. These are from `scripts/test_bed/measure_history.py readers --seconds 10` on the machine above, with a trial build that switched the policy between runs.
The readers ask for pages of 1,000 feed or statement entries without a pause. Each column is one ledger, in the order of its runs.

| p99 in ms, and pages a second | 9 s of CPU steal | 105 s | 197 s |
| --- | --- | --- | --- |
| No readers | 498 | 642 | 927 |
| Niceness 15 alone | 860; 3,400 | 667; 2,400 | 1,374; 1,800 |
| Limited to one core | 674; 630 | 826; 530 | 1,256; 440 |
| Limited to a quarter of a core | 423; 140 | 723; 160 | 548; 140 |
| No readers | 469 | 796 | 470 |
| Each read waits for running proofs | 419; 1,800 | 804; 1,700 | 532; 960 |
| That, limited to one core | 410; 370 | 832; 270 | 449; 240 |

Only the first column is quiet. There, niceness alone cost 73%, as it does for aggregation: a proof waits for its slowest thread. Waiting for proofs changed p99 by -11, +1 and +13% against the run before, at half the pages.
Waiting was chosen. A quarter of a core is exempt, so that a feed's long poll never waits. 400 readers use that up at once, but the final form was not timed. Runs of 10 s are too short to show a bound of 10%.

## Statements

A statement cannot be verified from one validator with today's headers. Receipts and two balances do not show the omission of entries that cancel, and the owner's feed proves completeness only at the cost of the whole feed.
It needs a hash chain for each account, on the voting path. That was not built. Instead the client waits for its own validator while that passes health checks, so one slow validator no longer loads all others.
