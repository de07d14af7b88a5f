# One permutation across the lanes of a register

## Problem

Every validator verifies 25 proofs a second on one thread, before it votes. The transcript is a chain of about 2,000 permutations, and took 45% of that time.
The IFMA code used one lane of eight for it, and the other targets the library's scalar code.

## Changes

A class 3 proof of 1,200 transfers, on one Zen 5 vCPU at a load average near 80. Three alternating runs of 400 checks each. The machine has no cycle counters, so
the fastest check is the steadiest figure. On one thread the proofs are the same, byte for byte.

| Target | Permutation, µs | Fastest check, ms | Median check, ms |
| --- | --- | --- | --- |
| IFMA, before | 0.48 to 0.50 | 1.74 to 1.94 | 2.08 to 2.16 |
| IFMA, with the state in two registers of 64-bit lanes | 0.29 | 1.14 to 1.19 | 1.22 to 1.48 |
| AVX2, before | 0.84 to 1.16 | 2.43 to 2.54 | 2.63 to 3.22 |
| AVX2, with the state in 32-bit lanes | 0.45 to 0.48 | 1.71 to 1.73 | 2.20 to 2.49 |

Both later rows include products in the base field for the query points, which were not measured apart. The 32-bit version has no intrinsics: the compiler
turns its array shuffles into single instructions. So plain AVX-512 uses it too, where it took 0.51 µs in one run. NEON keeps the library's code, because it was not measured.

In both versions, the sum of a partial round's other 15 elements follows from the previous round's products. Only the S-boxes then form a chain.

A check is now 34% single permutations and 17% Merkle hashing. No other function exceeds 7%, and 25 checks a second take 0.03 core.

## Tried and dropped

| Change | Result |
| --- | --- |
| Decoding words in separate passes, so that they vectorize | Medians of 1.52 to 1.67 ms against 1.61 to 1.68, in six alternating runs: within the noise |
| In the prover, updating the partial rounds' remainders in place | 107 to 109 ms against 102 to 108 on one thread, interleaved |

Not tried, each estimated at 1.5 to 2.5% of a proof, which this machine could not resolve: cubes of extension elements with IFMA, skipping padding in the
bus layers, and one hash for both the traces and the round inputs.
