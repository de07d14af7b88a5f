# A validator paused its honest relays just after a state sync

**Found by** the run of 12 minutes on 400 validators. After a site's 100 disks were wiped, about 20 of its validators paused links, some repeatedly for 2 minutes.

**Evidence.** The statuses of that run name the peers. Most were the site's eight large machines, which were ready first, and so were its only relays.
Each first pause came within about a second of the receiver's `state sync finished`, and no validator that had finished before those eight were ready paused one.

**Cause,** by reading. A replica that is built from storage knows no certificate above its own height, which was about 300 too low. The shards that had waited for it were then outside its window of 128 heights, and were charged.
With eight relays, each sends its burst of 500 kB in under a second. Shards that wait through a pause are outside the window again, so the pause repeats and grows.

**Fix.** Until its peers' reports have confirmed the certified height, a replica charges nothing for a relay's first shard of each payload within 1,024 heights. It still discards those shards, and samples them for forgeries.

Two other ways were rejected on paper. Handing the old replica's certificate to the new one covers no sync across a seal, and would keep a validator without a quorum from serving reads.
A rate of free frames for any validator that lags would let a faulty third repeat valid shards at hundreds of MB a second.

**Test.** `b4_first_shards_of_later_heights_are_free_until_a_replica_knows_the_certified_height`, which fails without the fix. [A second run](../time-budget.md#twelve-minutes-at-c01fc346) of the same faults paused no link.
