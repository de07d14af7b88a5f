# Keeping the top of a step key's tree

## Problem

A proving key holds 300 MB, so a validator keeps only the last. It builds another after each branch or extension, and for each leaf that mixes size classes in a new way.
Most of that work hashes the wiring.

## Decision

Keep the Merkle tree without its lowest four levels, which is 2 MiB, for the last 16 layouts. Rebuilding a key then only encodes its columns. An opening
recomputes up to 15 vectors of leaves for each of its 84 queries, which is 4% of the tree. Proofs are unchanged, and a test compares their bytes.

A second whole key was rejected: it costs 300 MB, and helps only while two layouts alternate.

## Result

A leaf step of ten batches, in core-seconds, from three runs of `measure_aggregation` on one loaded Zen 5 vCPU:

| Key | Steps | Median | Range |
| --- | --- | --- | --- |
| Built from nothing | 9 | 2.29 | 2.07 to 2.63 |
| Built from its tree top | 9 | 1.82 | 1.74 to 2.13 |
| Cached whole | 3 | 1.75 | 1.68 to 1.81 |

In each run the steps without a top came first, so a warmer heap may explain part of the gain. The share of a running ledger's steps that change their layout was not measured.
