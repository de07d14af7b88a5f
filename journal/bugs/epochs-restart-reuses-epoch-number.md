# A validator of a discarded epoch halted the restarted ledger

Found by a model-made test of epochs and restarts at 9e58f39.

**Symptom.** A validator returned with a discarded key rotation. It kept serving the old history, and its certificates sent the others into recovery
for good.

**Cause.** The rotation and the restart both began epoch 1, and signatures named only that number. Peers exchanged only later seals.

**Fix.** A restart has the further action `bind_signatures`. Its digest then replaces the genesis root in every later vote and in the name of the peer
protocol. A peer with another digest gets the restart's seal, and exits once a quorum shows it. No replica runs in an epoch that a restart has ended,
because it would finalize past the end: state sync fetches those heights, and checks them against the chain.

**Cost.** Clients of release 2 cannot read the chain after a new restart. A validator starts again within its process when it learns of one. The
restarts of release 2 keep their signing domain.

**Test.** `validator_of_a_discarded_epoch_with_the_same_number_exits_and_halts_nobody`.
