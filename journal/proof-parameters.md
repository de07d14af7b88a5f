# Proof parameters

## Problem

Every proof must have at least 100 bits of proven soundness for the real multi-table circuits. The starting point was rate
1/4, 81 queries and 20 grinding bits, which Plonky3's calculator rates at 100 bits. That calculator describes one table,
has no LogUp term unless asked, and takes the largest error of any round instead of their sum.

## The bound

`crates/stark/src/security.rs` uses the library's formulas for the list-decoding regime and adds all of these errors, at the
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

## Rate 1/2 or 1/4

Rate 1/2 halves the hashing and the low-degree extension, and doubles the queries. A study before this code existed, with the
library's prover and 2^17 permutations, measured 239 ms against 363 ms on 16 cores, 567 kB against 328 kB, and 7.1 ms against
4.7 ms to verify. Rate 1/2 was not measured again with our prover. We kept 1/4 because a proof is made once but is sent to
and verified by every validator, and verified again inside the recursion circuit. It meets the proving target
(`prover-speed.md`), and rate 1/2 misses the verification target.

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
