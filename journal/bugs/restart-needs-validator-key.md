# A member without its validator key could not take part in a restart

Found by a model-made review of the first repair of restarts, at feae561.

**Symptom.** `approve` refused a member that had lost its validator key, or had erased it in a rotation that the restart discards. With more than a third of
the keys lost, no seal could replace them, so the ledger was halted for good.

**Cause.** The key served as the evidence that `approve` runs on the validator's host, and it signed the proposer's proofs. Only a seal could change a key.

**Fix.** The admin key names the member. The host is shown by a voting log of that member, or by any validator key that is not another member's. The proofs
[need no signature](remade-proof-is-not-served.md). `propose --replace-key` puts new validator keys into the restart itself.

**Cost.** One restart replaces at most 62 keys, so more take several restarts. An unfinalized height needs the votes of a quorum of its own epoch's keys. Without those, only
`--finalized-only` remains, with the consent of the members that hold the height.

**Test.** `epochs/restart_keys.rs`.
