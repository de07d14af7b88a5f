# Staying fast with a third of the validators cheating

All figures are simulated unless marked: 16 validators, 30,000 transfers/s, 5 turning after 3 s with the leader among them, p99 from 10 s
after that. The fault-free p99 is about 600 ms, and the goal is twice that. Changes that I measured only together are in one row.

## Provers

| Attack | Before | Change | After |
| --- | --- | --- | --- |
| Sends one shard of its proof | p99 1,671 ms, 4 leaders replaced | Any shard, even an unauthenticated one, had counted as a delivery. Now only a whole proof does, and a primary's is received even when no longer needed | 582 ms |
| Delivers 250 to 1,000 ms late | 1,150 ms | Two proofs in a row over 4/3 of the median plus 100 ms, for batches of that size, rank it last | 589 ms |
| All five and the leader go silent | Stalls over 5 s in 3 of 3 seeds | The backlog makes a batch of 16,000, whose deadline was 4 s, and a silent prover got it. The leader now prefers provers whose votes it sees, and the deadline grows half as fast | p99 618 ms, stall under 2 s |
| Sends its proof to all but one validator, withholds finality votes, always complains | 1,406 ms, 9 leaders replaced | Pull a proof when it is slower than usual, not at the deadline | 932 ms, 1 replaced. Another seed still gave 1,550 ms, and 862 ms once the first retries came after 100 ms |

Wrong guess: I expected wider backup stages (4, 8, 16 for 2, 4, 8) and faster pulls to end the third row's stall. It stayed at 3 of 3 seeds.

Real machines showed that a first proof takes 2 to 3 s, so each replacement missed too. A first proof now has three deadlines and a
warm partner. Slowness only changes the ranking and never adds a second prover, because on a shared machine that would slow the first.

## Leaders

| Attack | Before | Change | After |
| --- | --- | --- | --- |
| Delays every message by up to 450 ms | 1,487 ms | The commit timer restarted with each batch, so it measured one round. A second rule takes the mean latency of whole commits | 1,160 ms |
| Timestamps 2.3 s ahead, so votes wait | 1,683 ms | Complain at once | 601 ms |
| Leaves a third out (40 validators) | Their stall: 1.1 to 2.3 s | A validator that lives on history polls its peers 16 times a second | 1.0 to 1.9 s; the p99 did not move |
| Fills its batches, and orders others' requests only when overdue | Never replaced | A waiting member is owed a quarter of an equal share | Replaced; p99 under 1 s |

The mean-latency rule first replaced five equally slow leaders before it accepted the pace. On 400 real validators with 133 crashed, every
round waits for the slowest survivor (450 ms for 230), and it replaced four honest leaders at 2.6 s of p99 each. It now accepts the pace
after two, and its limit grows with the number of missing validators. The price: after three slow faulty leaders in a row, the third stays.

## Deposing an honest leader

Faulty validators can always supply `f` complaints, so one honest complaint decides, and every rule has to hold against a cause that they provoke.
I found these by reading, and confirmed each with a failing test.

- One member asks everyone but the leader for a heartbeat. Followers now relay the request.
- One member gives the leader a request that is valid only in two seconds, and reports another with the same id as overdue. A request
  that can be ordered now replaces one that cannot.

Also by reading, without a measurement before the change:

- Rotation served one request per member, so 1,024-operation requests got 1,024 times the share, and overdue reports could fill whole batches.
  Batches now use fair queueing by operations, and overdue requests get half.
- Every follower relayed up to 2,048 overdue operations five times a second, which is 100 MB/s into the leader of 400. Each now takes
  256 operations, from a different offset.

## What is not met

A sleeper that leads and falls silent inside the measured 12 s costs one leader timeout and the proof of the backlog: p99 2.7 s over that
window. Only a timeout near 300 ms would meet the bound, and honest leaders on real machines miss that. Each sleeper can do this once
per term that it gets. A leader that gets itself banned by a few validators at a time chooses its moment in the same way (1.5 s at 100).

With 133 of 400 not reading, the one seed gave 1,577 ms. The trace shows one proof that reached nobody, 18 s after the onset. The likely cause, which
I did not confirm, is a sample of 64 relays with fewer than 32 honest ones: about 0.06% of broadcasts, or one in 80 s at 20 a second.
Decoding from 28 of 64 would make it rare, for 14% more bandwidth. Choosing relays among the last certificate's signers would be worse, since
faulty validators can be half of those.

On 16 real processes, a `mixed` run that included a sleeper had a p99 of 2.2 s for 0.34 s, in the period from 10 s after the onset.
