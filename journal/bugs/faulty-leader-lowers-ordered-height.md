# A faulty leader lowered the ordered height that a client's poll trusts

**Found** by a model-made tester of the core, by reading. A test of one replica then confirmed it. No run on real processes has shown a false answer.

**How it showed.** A follower held a batch with its quorum certificate. The next leader proposed a block whose tip was that batch's parent, and the follower's status fell from height 1 to 0. The same happened after a start with a stored certificate whose tip the validator lacked. If a leader has collected early votes for that batch and shown their certificate to one client only, a poll of a quorum then ends below a saved height, and a look-up calls a paid key unpaid.

**Cause.** The status showed the tip of the chain, which follows a proposal before the validator has checked it.

**Fix.** `BatchStore::get_promised_height` also covers the certified tip, or every stored batch while that tip is missing. Every later quorum certificate extends a batch that has a finality certificate, so this needs no new record. A maximum over all earlier votes was rejected: after a discarded batch it would exceed every height of an idle ledger, and no poll would end.

**Tests:** `ordered_height::proposal_that_omits_a_certified_batch_does_not_lower_the_ordered_height` and `ordered_height_covers_the_stored_batches_while_the_certified_tip_is_missing`.
