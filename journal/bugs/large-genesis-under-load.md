# Load during a large genesis proof stalled validators and exhausted memory

**Found by** a model-made [load test](../overload.md#what-remains) on circuit 1: 6 validators with 20 million accounts stalled for 7.9 s, and grew to 11 to 13 GiB each.

**Cause.** Not established. It does not repeat on circuit 2, with which every new ledger starts. In one run of 6 validators with 20 million accounts, 30,000 transfers a second began
as soon as the devnet was ready, and lasted 50 s. The longest stall was 0.36 s, the p99 0.56 s and the largest validator 4.9 GiB, and the replay agreed. The aggregate's lag was not recorded.

**Fix and test.** None. `devnet --validators 6 --accounts 20000000`, followed at once by `bench --rate 30000 --duration 50 --verify`, repeats the run.
