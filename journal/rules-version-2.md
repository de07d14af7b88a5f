# Rules version 2

## Problem

A restart reuses heights. A gateway that had signed a request before the halt resent it afterwards, and its `checked_height` then
vouched for heights that it had never read. So it paid a key that a standby had paid in between
(`request_that_was_signed_before_a_restart_pays_no_key_again`). Only the validators can stop a request that is already signed, so this needs a rule.

The code had one constant for the rules version. Raising it would have refused every existing genesis, and applied the new rules to epoch 0.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Selecting rules | A table by version, and the epoch's descriptor selects the row | The peer protocol: validity must follow from the chain |
| New data | One marker and a sorted, tagged list | A bit per feature: the member index has few spare bits |
| Binding a request | A field with the timeline | Another signing domain: receipts hold the digest, and a stale request would look forged |
| When the field is required | From the first restart under version 2 | From the seal: waiting requests would become invalid, and their leader be blamed |

## Traps

- The signer must not simply name the latest timeline. A process that learns of the restart between its check and its signature would
  bind the old height to the new timeline. So the client remembers that a verified height was discarded, and then signs no keys.
- `wrong_timeline` cannot be part of the check of a request's form. A request that a kept height holds must still get its receipt, and
  any other its statement of absence. Admission treats it like a request of a retired key.
- At first `genesis assemble` simply wrote the latest version. The contributions of the format 4 fixture then gave another genesis root.
  So each contribution now signs its version.
- The compact encoding uses the same marker bit as Borsh. With another bit, a member index with bit 14 would have decoded, and two
  different batches could have had one digest.

Headers got their first tagged field, and with it a marker, for [grants](grants.md).
