# What can leave the crate `types`

## Problem

`types` had 10,100 lines and several jobs: hashing, two signature algorithms, epochs, lanes and the encodings of all messages.
The plan was three new crates, for signatures, epochs and lanes.

## Decision

Only the first became a crate. `crypto` has the digests, Merkle trees, keys, BLS aggregation and Ed25519 batches, and depends on no other crate of the workspace.
`blst`, `ed25519-zebra` and `curve25519-dalek` are no longer direct dependencies of `types`. That re-exports the keys and digests, which are fields of its own types, so no import changed.

Epochs and lanes stay modules of `types`, because each forms a cycle with the core:

| Part | The core needs it | It needs the core |
| --- | --- | --- |
| Epochs | `Batch` holds a `Seal`. A request verifies against `MemberRegistry`, which `EpochDescriptor` builds | `CertifiedSeal` holds a `FinalityCertificate`, and the seal's header binds the digest of its `Batch` |
| Lanes | `FinalityHeader` holds a `LaneCommitment`, and `FinalizedBatch` a `LaneState` | `LaneState` holds a `FinalityHeader`, and `LaneTable` is computed from a `Batch` |

## Options not built

- **A crate above `types` for `EpochHistory`.** The descriptors, changes and seals would stay behind. It creates a `Verified<FinalityCertificate>` from stored seals,
  so the constructor of `Verified` would become public, and that type would no longer prove a check.
- **A crate above `types` for the lane pages.** It would move 128 of the 840 lines, and make the hashing of links public.
- **Type parameters on `Batch` and `FinalizedBatch`.** They break both cycles, but every user of those types would name parameters that have one value.
