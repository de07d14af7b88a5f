# Proof parameters

## Problem

Every proof must have at least 100 bits of proven soundness for the real multi-table circuits. The starting point was rate
1/4, 81 queries and 20 grinding bits, which Plonky3's calculator rates at 100 bits. That calculator describes one table,
has no LogUp term unless asked, and takes the largest error of any round instead of their sum.

## The bound

`crates/proof/stark/src/security.rs` uses the library's formulas for the list-decoding regime and adds all of these errors, at the
best Guruswami-Sudan multiplicity `m`:

| Term | Counted |
| --- | --- |
| Constraint combination, out-of-domain point, LogUp fingerprint | Per table, times the list size |
| Combination of openings | Per committed matrix, by its opened columns |
| FRI folding | Per round, at twice its arity, because a round can also add a shorter input |
| Queries | Once |
| Hash collisions | 124 bits |

A key is refused below 100 bits, so no test or caller has to remember the check. Forty Poseidon2 tables of 2^22 rows are
refused; one such table passes.

The trade-off is in `m`. A query gives `1 - log2(1 + 1/(2m))` bits, and the error of combining openings grows as `m^3`.
By hand, for a domain of 2^20 points and 1,000 opened columns:

| Queries | Grinding bits | `m` | Query term | Combination term | Verdict |
| --- | --- | --- | --- | --- | --- |
| 81 | 20 | 58 | 100.0 | 103 | The sum is below 100 |
| 83 | 18, and 8 before the combination | 100 | 100.4 | 109 | Passes, with one more transcript step to verify in the recursion circuit |
| **84** | **18** | 35 | 100.3 | 105 | Chosen |

The code gives 101.15 bits for the test circuit at 2^17 rows and 100.7 for the largest batch class.

Grinding fell from 20 bits to 18 for latency. Its cost is exponentially distributed and independent of the batch size:
at 60 ns a permutation, 20 bits take 63 core-ms on average and 290 at p99, and 18 bits a quarter of that. A batch of 200
transfers takes about 100 core-ms in all. Three more queries add 4% to the proof.

## Blowup against proof size

Rate 1/2 halves the hashing and the low-degree extension, and doubles the queries. Rates 1/2 and 1/8 were both built, with
their recursion keys, at 100 proven bits or more, and then reverted. Each ran alternately with rate 1/4, three times, on a Zen 3
machine with AVX2. Its host was busy, so rate 1/4 has a row for each series of runs. The batch is 3,000 transfers.

| Rate, queries | Commit | Prove on 8 threads, ms | On 1 thread, s | Proof, kB | Verify, ms | Step on 8 threads, s | Slots | Range proof, kB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1/2, 170 | 3849830 | 108, 163, 140 | 0.73, 0.95, 0.79 | 695 | 6.9, 10.9, 7.6 | 0.51, 0.69, 0.53 | 3 | 750 |
| **1/4, 84** | c40c6b3 | 249, 271, 256 | 1.48, 1.40, 1.65 | 389 | 5.8, 6.5, 7.1 | 0.73, 1.07, 0.93 | 8 | 420 |
| 1/8, 56 | 552b58a | 436, 321, 401 | 3.04, 2.31, 2.90 | 288 | 3.7, 3.6, 5.2 | 1.21, 1.53, 1.58 | 8 | 310 |
| **1/4, 84** | c40c6b3 | 246, 190, 234 | 1.49, 1.22, 1.39 | 389 | 6.1, 4.4, 4.8 | 1.11, 0.75, 0.95 | 8 | 420 |

Rate 1/2 proves 45% faster, which is the largest gain in latency that the proof system has left. We kept 1/4:

- A proof is made once, but each of 400 validators receives, relays, verifies and stores it. They were already over their CPU
  budget, and at 10 batches a second 306 kB more is 24 Mbit/s more for each, before erasure coding.
- Aggregation costs twice as much per batch: a step takes 57% of the time, and retires 2 batches instead of 7. (By row count a
  fourth slot overflows the tables by a little. It was not tried.)
- Going down one size class buys about the same proving time for about the same traffic, shortens the wait for a batch too, and
  is a setting instead of a format. It does cost more prover CPU and more consensus rounds.

Rate 1/8 saves 26% of the bytes for 70% more proving time. Rate 1/2 is the one to choose for a small committee on a fast network.

## Merkle openings

The recursion circuit needs one full path per query. The wire format keeps the library's pruned paths, which omit every
sibling that another query yields (about 150 kB less, by estimate). `VerifyingKey::expand_openings` rebuilds the full paths
while it verifies. The native verifier hashes each shared node once, so it must compare the rows of queries that share a
node; a test changes each of those rows.

## Encoding

A general serializer would need separate limits for each nested length, and a check against overlong integers. The key
fixes every dimension but the sibling counts, so the encoding is a flat list of canonical field elements. Grinding
witnesses of zero difficulty and the table heights are not encoded at all.

## A wrong guess

The first bound raised the rate to `(k + 2) / n` for the two opening points. That refused circuits whose tallest table has
64 rows. Each opening is divided by its own linear factor, so an accepted polynomial has degree at most `k`, and the relative
distance stays `1 - k / n`. The library's formula has no such correction either, and it was removed.

## Not proven

The bound treats columns of different heights as one interleaved word, by viewing a shorter column `f` as `f(x^(2^j))`. We
know of no published theorem for exactly Plonky3's mixed-height FRI. Poseidon2 is modelled as an ideal permutation.
