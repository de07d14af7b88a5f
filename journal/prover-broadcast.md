# The prover broadcasts its own proof

Figures are simulated unless they say otherwise, in ms, as p50 / p99. *S* is `case steady --steal 100 --library-clients` with 400 validators.

## Problem

A proof went to the leader, which checked it, coded it and sent it to the relays. On 400 real validators, 81 ms passed from the end of a proof until a quorum had verified it.

## Who may broadcast

| Option | Verdict |
| --- | --- |
| The batch's header names the prover | Not built. A proof's shards can overtake the batch, a small batch has no header, and the prover is chosen after the cut |
| The leader signs a delegation, which the prover puts into its own header | Chosen. It costs 90 bytes a shard and one Ed25519 check a height, and needs no state at the receiver |

All delegations of a height and term share one topic. So a validator relays one shard and checks one proof of them, whatever a faulty leader signs.
Junk in that proof bans its prover at every validator, each of which then holds the evidence.

## Gain

| Case, two seeds | Through the leader | Delegated |
| --- | --- | --- |
| S | 508 / 783, 498 / 718 | 446 / 672, 460 / 636 |
| S, mean from the cut to the certificate | 363, 345 | 297, 306 |
| 4 validators | 355 / 523, 356 / 536 | 334 / 467, 330 / 429 |
| `split-proofs`, 40 validators, p99 of four seeds | 624, 715, 437, 711 | 589, 660, 499, 649 |
| `silent-delegate`, the same | 405, 399, 423, 414 | 639, 660, 601, 558 |

The last row is the price: a prover that answers the leader and broadcasts nothing costs 250 ms, once per suspension. A first suspension of 8 s instead of 1 s gained only 25 ms there.
With 20 and 26 real processes on four cores, every height was delegated, whole and as shards, and no peer was banned or paused.

## What failed

The test is circuit 1 on 100 validators with `--weight 4`, which uses 1.45 of 2 cores, so that any second broadcast shows.

- **A timeout for each height.** Certificates that were only late made the leader repeat every proof. Only the lowest height is timed now, from the previous certificate. Its timeout repeats all proofs, because those of several faulty provers otherwise add up.
- **The leader broadcasts a backup's proof at once.** The delegate's broadcast then often raced with it. A grace period of 50 ms lowered the shards per proof from 41.3 to 40.3, against 39.9 without delegation.
  It does not apply to a retry, where it took the longest wait under `silent-prover` beyond its limit.
- **No delegation while votes are delayed.** The leader then does more work exactly when it is slow, and stayed congested. The limit is now 0.4 `B`, which still bounds what a prover gains by delaying its shards.
- **Ignoring lost shards of a delegated proof.** Corrupt relays then cost 250 ms instead of 100.

That test's p99 before its burst is 1,010 on average over 12 seeds without delegation, and 980 to 1,130 in the versions since, against a limit of 1,000. It is a known failure now.

## False losses

In half of the S runs, the full code was on after a few seconds without any fault, and stayed for a minute. That tripled the shards, and turns delegation off.
The trace showed 85 validators at 5 of the 6 shards of one batch, which fits three paused relays among 8. It is also why the full code outlasted a crash: a second false loss started a whole minute.

No follower can tell a pause from a loss in time. So the period is now 0.5 s, with a backoff that silent relays exhaust in 5 s. That also removed the rule for ending it early.
Validators that say that they trail no longer relay. Under overload that failed: large machines relayed in their place, proofs took longer, and a burst drained in 6.9 s instead of 5.3. They now relay while a full batch of the largest size waits.
