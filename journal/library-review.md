# Review of library assumptions and style

A model-made review, by a model that wrote none of the code. It is not an outside audit.

## Problem

Tests exercise a library the way its caller imagines it. A wrong belief about an edge case passes every test until an
adversary or a bad disk finds it. I listed what the code assumes of each library, and read the source of the locked version.

## Wrong assumptions

| Library | Assumed | What the source does | Effect | Fix |
| --- | --- | --- | --- | --- |
| blst 0.3.17 | Valid votes always form a valid aggregate | `aggregate_verify` refuses a key at infinity, and each group of a timeout certificate has its own summed key | Two members who choose the secrets `x` and `-x` at genesis pass the proof of possession. If they alone report one high round, no collector that holds their timeouts forms a certificate, and neither is blamed. No new leader can then propose | Leave such a group out of the pairing product, to which it contributes 1. The test failed before the change |
| fjall 3.1.14 | Damage gives an error | Only a checksum mismatch does. An entry that does not parse is taken for a torn tail, and the journal is truncated there | 256 zeroed bytes erased two of three acknowledged requests without an error. A retry of their keys would have paid twice | A request count outside the database. The gateway refuses to start below it |
| borsh 1.9.0 | The message limit bounds the allocation | It bounds the element count by the input, but an account opening is 1 byte encoded and 32 decoded | By arithmetic, a 4 MiB peer message took 128 MiB before any check. The compact batch codec had the same fault | Apply the operation limits while decoding |
| blst 0.3.17 | The parser accepts a compressed point with padding | The C function does, but the Rust wrapper checks the length against the flag | None: a needless guard with a false comment | Removed, and a test pins the behaviour |

The fuzz tests missed the third because they allow 64 heap bytes per input byte, and their samples are small.

For the first I also considered refusing opposite keys at genesis. That fails: three members can choose secrets that sum to
zero, and finding such a subset is a subset-sum problem.

The gateway's count has a limit. fjall keeps several journals, and a later one restores the count although an earlier one was
truncated. A marker for each request would close that, at the cost of a scan at every start. I left it, and
`docs/formats.md` says so.

## Assumptions that hold

| Library | Checked |
| --- | --- |
| blst | Parsing checks the curve equation and the field range. Every aggregate gets a subgroup check, and every key gets one with its proof of possession. Infinity is refused as a key. Bulk addition handles equal points and infinity; a copied, infinite, padded or off-subgroup vote blames only its sender. `add` panics on an empty slice, which both callers exclude |
| ed25519-zebra 5.0.1 | Single and batch verification are both cofactored and both require a canonical `s`, so they agree. Batch coefficients are 128 bits from a cryptographic generator. Small-order keys are accepted, so genesis refuses them |
| rustls 0.23.49 | Only TLS 1.3 is enabled, client authentication is mandatory, and the handshake signature is checked against the pinned key. The client stores no session and the server issues no ticket. The code checks the negotiated protocol name itself, because rustls accepts a peer that sends none |
| Plonky3 0.9.0-rc.2 | `verify_batch` checks widths, chunk counts and the LogUp height bound. It takes heights from the proof, which the caller compares with its key. It uses the symbolic constraints only for their degree, so the stub that skips them is sound. Periodic columns, which that stub would hide, get no key |
| reed-solomon-simd 3.1.0 | Bad shard counts and lengths are errors, not panics. Without recovery shards `decode` checks no length, but the receiver has. A shard length that is no multiple of 64 may be coded differently by another major version, which matters only between peers |
| fjall | A batch is in the journal, and synced, before a reader sees it. A failed write poisons the database. Recovery syncs the active journal |
| integer-encoding 4.1.0 | Overflow of the target type is refused. Padded encodings are accepted, but a fetched batch is checked by digest and encoded again |

One wrong guess: Plonky3's transcript panics when it is dropped unfinished, so I expected a panic inside the verifier to abort
the process past `catch_unwind`. Its drop guards check `thread::panicking` first.

## Style

- A duplicate finder reported 73 pairs in 468 files. All but one family were trait signatures, lists of constants or lines of
  the same shape. That one was the genesis descriptor, written out ten times, which now has one constructor.
- The magic-and-version header was written twice and is now `BinaryFormat`.
- No dependency is unused, and no public item is without a caller, by a search for their names. Ten had callers only in tests
  and examples. The one that matters is `read_evidence`.
- No file has more than 500 lines.
- Left: several internal traits return `Result<_, String>`. Their text is only logged.
