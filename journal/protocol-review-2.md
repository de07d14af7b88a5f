# Review of the rewritten replica

A model-made review, by a model that wrote none of the code. It read the replica, mempool, chain, consensus, finality and broadcast crates and the
node's driver at f8c7e2b. All times are simulated. The attacks and their controls are in the simulator's `tests/reports.rs`, or are unit tests.

## Safety

It found no fork, lost transfer or double execution, by reasoning alone. A lock is stored before its early vote leaves, and is refused after a timeout of
its round or a later one. The handover moves the request history whole, and waits until the seal is durable. Storage recovery, state sync and the
client's proof of `expired` were not read.

## Findings

| Kind | Attack | Before | Repair |
| --- | --- | --- | --- |
| Panic | After two members are removed, the highest index exceeds the committee's size, and that validator rotates its list of peers by it | Panics at its first broadcast or relay | Rotate by the position |
| G1 | A leader has some validators ban it, and then gives honest relays large shards. Those validators charge the relays | An honest link is paused, 6 of 6 seeds | A ban discards the shard, and does not make it chargeable |
| P8 | A censoring leader resets its link to one follower every 400 ms. That follower then kept only its newest watch, and R5 needs every honest complaint | 12 of 12 exceed the bound, most for as long as the resets last | A new connection repeats notices, and ends no watch |
| G2 | One faulty validator shows a report to `f` followers at a time, 3 s or more apart. The leader forgot notices, but complaints lasted the whole term | An honest leader is replaced, 10 of 10 | The complaint names a time slot, and notices and reports outlast it |
| G2 | It sends a report twice. One request is not orderable the first time, and the leader pulled each id only once | 5 of 12 | Notices count from zero after a pull |
| G2 | 133 colluders name a report first. The leader pulled only from the first 134 | Unit test: no pull reaches a holder before the deadline | Pull from all watchers |
| G2 | A member sends the leader a change that is about to expire, and the followers a lasting one. A leader whose clock is ahead also dropped a change first | Unit test: the leader has nothing to seal | Keep the latest expiry, and keep it 2 s longer than followers wait |
| G1 | Forwards and notices were limited by content only, so each of 133 peers could send about 2,700 free frames a second | Computed, not run | 200 frames a second each |
| G2 | The size class of a batch with opens depended on the account count at each validator's start, so voters could refuse a full batch | Reasoned, no test | All use the count of genesis |

Afterwards the simulated attacks pass on 60 seeds, and the censor's on 120. No deadline changed. A report can now be pulled twice.

The first version of the censor's test also measured the faulty leader's own member, whose client fails over only after 1 s. Its control then failed on 4 of 60
seeds, by up to 0.11 s. P8 does not cover that member, so the test leaves it out, and moves the onset through the time slot.

### Options for the staggered report

- Keep notices for the 120 s of a request. Colluders can name 150,000 ids a second, so that is gigabytes.
- Put the reporter's time in the report. Repeats of one report then no longer add up, which a grace period needs.
- Let the complaint name its slot, as L5 does. Chosen. Notices last 6 s longer, which about triples the memory that false ones take, to an estimated 150 MB.

### Left open, all reasoned

- With `f` colluders and `f` honest watchers that have dropped a report, only a third of pulls reach a holder.
- A short-lived request with the same id can make the leader drop a pulled one, after `f` honest watchers have already complained.
- Colluders that never answer can make the leader send an estimated 22,000 small pulls a second.
- Requests cross a seal if their key is unchanged. A rules version that narrows the valid requests must check them again, or their forwarder is banned.

## The tests, against 3df3f67

| Test | Difference | Judgement |
| --- | --- | --- |
| `accusations.rs`, `starve` with full batches | Lost `term == 1` | **Loosened.** Restored, as a known failure: the leader stays on 16 of 16 seeds. Its p99 of 0.93 to 1.02 s straddles the limit of 1 s, and the repairs moved seed 0 to 1.000 s |
| `bounds.rs` | A known failure as a whole | **Lost coverage.** Its checks of honest leaders, evidence and bans pass, and run again. The settled delay of 3 s fails for `starve` (4 of 4), `junk-proofs` (2) and `small-junk` (1) |
| `bounds.rs` | Ratios 2.25 and 4 became 2. The throughput of 87% became 90% of 90,000/s in `gates.rs`, for 4 cases | Stricter, on fewer kinds |
| `adversaries.rs`, `starve` with a backlog | "Replaced, within 5 s" became the bound of 1.75 s | Stricter on delay, but no longer requires a replacement |
| `adversaries.rs`, complaint reasons | `FinalityTimeout` became `OverdueReport`, and both workloads run | As strict |
| Two tests each of `adversaries.rs` and `collusion.rs` | Passed, and are now known failures with their limits unchanged | Visible regressions |
| `collusion.rs`, aggregation's `load.rs`, node's `memory.rs` | Lag 45 s, 2 proofs a batch, step ratios 1.1 and 1.3, 300 ms, 256 MiB, more seeds | Restored. State sync's `SERVING_BUDGET` is still named by no test |
| `gates.rs` | 2 s + 1.5 s a term, where the other files have 1.75 s + 1.1 s | A new file at 30,000/s, and below the formula of P8 at that load |
| Pins to 8 vCPUs or 64-byte proofs | These were the defaults | As strict. Client failover went from 0.7 to 1 s, which is stricter |
| `honest_replacement_count` | Leaves out a leader that is not running | Matches G2 |
| `check_header` | Two batches of a height may have votes, unless both could be certified | Needed for early votes, and exactly the safety condition |
| Model check | Round order, no surplus votes, no observation without an early vote; random action rates | The reductions only drop steps that restrict a validator. Random runs rarely reach `CommitAcrossGap`, so an exhaustive search with all three reductions now has to find it, and does |

The deleted unit tests of the old mempool's ranks and the old replica's rules were not compared one by one.

Two more were found later:

| Test | Difference | Judgement |
| --- | --- | --- |
| `accusations.rs`, a leader that delays requests beside full batches | Its delay had gone from 1.8 to 5 s when the deadline grew | **Loosened.** Both now run. With 1.8 s the leader stays and p99 is 2.2 s, a known failure |
| `faults.rs`, evidence of junk proofs | It timed out: the cheater's flood paused its links before any assignment, and only an assigned proof is verified. It now sends unsound proofs without a flood, claims the most threads, and leaders rotate | The same assertions. Without rotation, 4 of 16 runs did not assign it within 10 s: a leader tries no unmeasured prover while a measured one beats its claim |
