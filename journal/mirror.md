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
Those had no keys, and came in batches of 7,000. A live run at 30,000 a second was not made, because the machine could not prove that rate beside its other work.

## Bulk reads

Feeds, statements and exports have threads of their own at niceness 15, below proving, and long JSON pages are encoded there too. A read waits for its turn in the caller's future, so it ends with the caller.
A rayon pool was rejected: a thread that waits in a join steals another read, which may wait for a cache entry that the first is computing.
The first version built an export's body on those threads, which have no Tokio runtime for its timer. The mirror's first end-to-end test found that.

The target is that 400 readers on the leader raise p99 by at most 10%. **It is not shown.** Four validators shared 4 cores on a machine with a load of 60 to 90, at 2,000 transfers a second, in alternating runs of 10 s.
The readers changed p99 by +56, -2 and +58% with the pool but before the encoding moved there, and by +11, +94 and +37% before the pool. Without readers it varied between 963 and 1,794 ms, so these runs decide nothing.

## Statements

A statement cannot be verified from one validator with today's headers. Receipts and two balances do not show the omission of entries that cancel, and the owner's feed proves completeness only at the cost of the whole feed.
It needs a hash chain for each account, on the voting path. That was not built. Instead the client waits for its own validator while that passes health checks, so one slow validator no longer loads all others.
