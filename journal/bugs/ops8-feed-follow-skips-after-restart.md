# `feed --follow` skipped transfers after a restart that discarded heights

**Found** by a model-made test of the operator's tools at 6685c0e. The follower had read height 5, the ledger restarted after height 1, and the new heights 2 to 5 were never printed.

**Cause.** A cursor names no epoch, and the command carried it across the restart.

**Fix.** `feed` and `statement` read every page through `PageReader`, which fails once a restart discards the highest header that the command had verified. A page during which a restart
became known is read again. Gateways, payment indexes and `audit --follow` already had such a check.

**Open.** A cursor that a consumer has stored is accepted once the ledger has passed it again. `HEIGHT-INDEX` from before a restart equals the cursor from after it, so no reader can refuse only the first.
An epoch in each cursor would tell them apart, but changes the wire format and leaves stored and hand-written cursors ambiguous. It was not attempted.

**Tests:** `running_feed_continues_across_a_restart_unless_it_discards_a_verified_height`. `stored_cursor_of_a_discarded_height_is_refused` is a known failure.
