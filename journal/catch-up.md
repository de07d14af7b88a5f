# Catching up faster than the ledger grows

## The problem

In a run of 400 validators at 30,000 transfers a second, a site that was cut off for 30 s needed 15 to 28 s to be ready again, and six wiped validators had not caught up after 110 s.
A validator fetched 23 heights a second while the load added 29. Meanwhile honest peers paused its link, and it complained of the leader.

## The roofline

| Resource | One height at the peak load | Limit |
| --- | --- | --- |
| A link of 1 Gbit/s | About 180 kB: a proof of 130 kB, and 1,000 transfers with their outcomes | 690 heights a second |
| The peers' budgets (rule B4), after a burst of 4 MiB from each | 24 MB/s | 133 a second. The bursts of 300 peers hold 7,000 heights |
| Two vCPUs, of which the live broadcast takes 0.6 | 19 ms in the simulator's model: the proof 8, the certificate 1.3, the link 3.4, storage and reads 5, the replica 1.5 | 74 a second |
| A state sync | No proof, and about 1.5 ms of CPU | Ends at the aggregate, which is about 150 heights old |

So the processor is the limit, and the budget need not grow: it only has to count real bytes. A faulty third gets the same 8 MB/s as before.
Fetching 800 heights under the load takes two vCPUs 18 s even at that limit. A lag of that size needs a sync, which therefore starts at 512 heights instead of 2,000.

## The changes

| Change | Why |
| --- | --- |
| Both sides reserve 192 KiB for a height, and then charge its size | 512 KiB was three to five times too much. It was also too little for a height of 2 MB, which a faulty peer could request at four times its share |
| 16 heights in flight, and up to 64 ahead | In a window of 12, one silent peer stopped all work for 250 ms. The 16 also bound the jobs that queue before a collector's |
| A repeat goes to one peer while answers arrive | Three copies doubled the bytes |
| No request without a budget, or while a sync downloads | The sync signals only after it has verified a higher aggregate, so false refusals cannot suspend fetching |
| One bucket of unanswered requests for each peer, for pulls too | An answer returns its token, and the receiver charges frames only for requests that it does not serve. So the sender's account mirrors the receiver's |
| A validator that is behind says that it trails | Its peers ask others, and the leader makes it no relay or collector |
| A lag of over 128 that has not fallen for 2 s starts a sync | A machine that cannot verify as fast as the ledger grows never catches up by fetching |

## Results

| Run | Before | After |
| --- | --- | --- |
| 16 processes on one quiet machine, 2,004 light heights of about 94 kB, no aggregate, four cores, six runs | Not run. A tester measured 23 a second on 900 heights | 393 to 409 a second, at 3.4 to 3.7 core-ms each and 1.01 requests for each |
| The same with an aggregate, once | | 1.2 s, by a sync |
| Simulated: 4 of 16 large machines cut off for 30 s at the peak load, two seeds | Not caught up after 50 s | 620 heights, caught up after 5.3 and 5.5 s |
| Simulated: 100 of 400 cut off for 30 s, without a sync, one seed | Not run | 643 heights. The last caught up after 13.5 s, at 70 a second, and no link was paused |

The first row is near what 15 peers' budgets allow for that size, which is about 350 a second with their bursts. The last is near the limit of two vCPUs.

The simulated fault rows ran on 48 seeds each, with 16 validators and steal. Each cell has the median settled p99 in ms, and the seeds that miss G2 and G3. The later build has other changes of the same day too.

| Case | Before | After |
| --- | --- | --- |
| `crash` | 1,000; 0, 13 | 1,000; 0, 14 |
| `junk-proofs` | 938; 0, 11 | 967; 0, 13 |
| `colluding` | 904; 0, 2 | 936; 0, 1 |
| `flood` | 936; 1, 13 | 960; 2, 18 |

Each difference is within the spread of 48 seeds, but most point the same way. `flood` replaced two honest leaders in both.

Starved validators did not get faster. With 50 validators and steal of up to 80%, the largest lag on four seeds was 73, 68, 42 and 32 heights before, and 157, 47, 174 and 49 after. Whether that is chance was not established.
They no longer complain of overdue requests, which they did on two seeds.

## What failed, or was not built

- **Fetching 64 ahead at every lag.** A starved validator holds most batches and proofs, and lacks only the certificates that arrived over 64 heights ahead of it. It fetched and verified those heights twice.
  Its largest lag on four simulated seeds went from 73, 68, 42 and 32 to 135, 36, 201 and 41. Now one that holds its next batch fetches only 12 ahead, which gave 118, 56, 42 and 32.
  A later, unrelated change moved those figures as much, so four seeds do not confirm this cause.
- **Counting the wait for a check of certificates as unseen time.** It removed no false complaint. The trace showed another cause, which is below.
- **A reply that says "ask another".** It would save one wait of 250 ms, which the window hides, and give a flood a reply for each frame.
- **Asking only peers that claim the height.** Claims are 20 s old among 400, so near the head only liars would qualify.
- **Not decoding broadcasts while behind.** By the model it saves under 5% of the time. It was not measured.

## Who may judge the leader

A validator that cannot see the batches must not complain that they omit a request. But rule R5 needs every honest validator, so a leader must not be able to put even one in that state for long.

- **Stopping the leader's clock while a certified batch is missing** fails that. A leader can keep a victim a few heights behind for ever, by sending it each certificate before its batch.
  So the validator judges as of the arrival of the first such certificate. A constant lag then delays a complaint by that lag, and no more.
- **A threshold of 64 heights** fails too. Rule O3 lets a leader hold every voter exactly 64 below the highest certificate, and a victim slightly more. The threshold is 96, so a victim is 32 behind `f` + 1 honest peers that serve it.
- **Staying behind until the lag is small** would let a leader prolong the state with gaps in the certificates. So it also ends after 5 s within 96. That time keeps a validator near the threshold from flapping.

Starved validators also reported requests that they had seen ordered. One that had verified a QC before decoding its batch knew no ordered height for a moment, and took all its unfinalized batches for decoys.
A committed batch now counts as ordered there.

## What stands in the way

A validator whose processor is slower than the ledger stays behind by the age of the aggregate or more, and a quorum that comes to need it waits for that lag.
Late responses are free for 64 requests, which covers a delay of 4 s at the highest rate of unanswered ones. A later answer counts against the burst of unsolicited bytes.
