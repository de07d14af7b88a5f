# A lost key's replacement was unreadable if root ran `rotate-key`

**Found** as a lead of a model-made test at 6685c0e.

**Cause.** The new file took its owner from the old one, so without that it belonged to root.

**Fix.** A validator or transfer key then gets the owner of its directory. An admin key does not, because no service may read it.

**Test:** `replacement_of_a_lost_key_belongs_to_the_owner_of_its_directory`, which shows the fault only as root.
