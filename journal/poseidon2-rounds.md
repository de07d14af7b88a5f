# Poseidon2's rounds, before the keys of circuit 2 were frozen

## Problem

A ledger keeps its keys until a seal switches circuits, and several attacks on the Poseidon family appeared in 2026. `circuit-2.md` left
the round count open. We still could not open the papers, so all of this is from third parties' notes and from source code.

| Source | What it says |
| --- | --- |
| Plonky3 0.9.0-rc.2, `round_numbers.rs` | For a 31-bit field, width 16 and degree 3, 128 bits still take 8 full and 20 partial rounds, which we use |
| Ziren's pull request 525, August 2026 | It proposes raising that zkVM's partial rounds from 13 to the same 20 |
| Several summaries of ePrint 2026/306 | Its speed-up of 2^106 is relative, for a binary instance of width 24, and leaves the claimed level intact. The method does apply at width 16 |
| One project's note on ePrint 2026/1792 | In compression mode at width 16 with an 8-element digest, the trail covers 16 partial rounds. That exceeds their 13, and not our 20. They still price the attack above 2^500, for their own instance |
| The Poseidon initiative's site | Its second phase studies the original Poseidon over KoalaBear, not Poseidon2 |
| Notes of ZisK's users | ZisK moved to the original Poseidon because of 2026/306 |

We found no attack on the full instance, and no new recommended round count.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Keep 8 + 20 | None | Chosen |
| Two more full rounds | 32 more columns in a permutation row of 168. An estimated 20 to 30 core-ms per batch of 1,200 | Our own constants, which nobody has analysed, and no target to say that two are enough |
| The original Poseidon | An estimated 1.8 times the proving | 2026/1692 and 2026/1792 apply to it too |
| More rounds in the proofs, with the state tree unchanged | As above, and two permutations in every step | A collision in the state tree still mints |

Any change that helps must change the state tree. A ledger of circuit 1 could then switch only with a proof that two trees hold the
same slots, and its earlier history would stay on the old hash.

The manual states the assumption. Build circuit 3 if an attack on these parameters falls below 2^128, or if the designers raise the counts.
