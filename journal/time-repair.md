# Repairing a ledger time that ran ahead

## Problem

All clocks jump a day ahead, a batch is finalized, and the clocks return. A batch's timestamp must exceed its parent's and be within 2 s of a voter's clock,
so nothing is saved for a day. A devnet under libfaketime showed that.

## Options

| Design | Obstacle |
| --- | --- |
| Timestamps step back at the restart | The search by time, pruning, the key window, lane cursors and every client's proof of expiry need increasing timestamps. Requests that executed, or were reported expired, under the false time become valid again when it is reached. Replacing all transfer keys would void them, unless a client signs them again |
| Time advances 1 ms per batch until the clocks catch up | No request expires meanwhile, so `expired` is unprovable and the record of request ids grows without bound |
| The restart fixes an offset that validators and clients add to their clocks | Safe for requests, since time never steps back. But every clock read in clients needs it, and statements and month ends need it subtracted per epoch. The offset would stay for ever |
| That offset, decaying to zero (chosen) | The same clock reads need it, but it ends. It is one pair of monotonic conversions, `LedgerClock`, derived from the epoch chain |

No rule of validity, no protocol state machine and nothing in storage changed: the node converts the time that it gives the replica. So the arguments for
at-most-once execution and for `expired` hold as they were, since neither depends on a clock.

The rate is one half. At 15/16, windows that are measured in timestamps would stay near their real length, but a lead of a day would last 16 days. At one half they
double meanwhile: the tolerated drift, the shortest epoch, a complaint's time slot and the longest lifetime that validators accept.

## What the first sketch got wrong

- Adding a request's lifetime to the converted time doubles it, and a daily limit waits only 120 s for the previous day's calls. The sum is converted instead.
- Leaving queries on the scale of timestamps is consistent, but the balance "a minute ago" would silently lack every payment since the repair. Queries convert too,
  and a unit test checks that both conversions put each timestamp in the same periods.
- A restart's expiry is compared with its header, so a lead above the validity of 7 days made every proposal expired. The validity now counts from that header.
- A proposer that states an early time moves the ledger further ahead, by half its error. Approvers compare it with their own clocks, within 7 days.
- The submitter reported a call as expired, without proof, when its expiry was over 120 s ahead of the host's clock. A call that was in flight when all clocks
  returned could still execute after the repair. This was found by reading. Comparing with the ledger's timestamp too was not enough: the report stayed
  unproved if the ledger had finalized nothing for a minute before that call.

## A call with an expiry from a wrong clock

The cache does not record whether a stored call was sent, so the submitter must assume that it was.

| Option | Obstacle |
| --- | --- |
| Keep the call pending until the ledger passes its expiry | Its key is blocked for as long as the clock was ahead, and the submitter then pays it |
| Delete the call, and report an unknown result | A retry that expires is reported as expired, while the first request can still execute |
| Report an unknown result, and keep only the expiry (chosen) | It needs a stored field. An unused one holds it, so the layout is unchanged |

Each attempt inherits the latest expiry of the earlier ones, and a call expires once a certified timestamp is above that. A lost cache loses that expiry.
That makes the gateway one more that does not know the attempt, which is why `request_expired` was never final. It is also still the answer when a daily limit cannot be
checked because of pruned history. A key pays at most once in all these cases.

## Review

Model-made, by a model that had not written the repair. It read each use of a clock, and added restarts to the simulator: all clocks jump 6 s, 100 s or a day ahead,
once or twice, with seals and four kinds of adversary. No checker failed.

| Finding | Action |
| --- | --- |
| A retry removed the key's old entry before it wrote the new one, so a crash in between lost the earlier expiry | It now overwrites the entry |
| A lost cache loses that expiry too. Waiting out the key window before each `request_expired` would need no stored expiry, but would add 10 s to each, and would not cover a gateway that still runs | None. The key window ends an attempt from before the restart 10 s of ledger time after the first new height, and a retry lives for 30 s of it |
| The shortest epoch is 1 s of timestamps, which advance at half speed. With a seal every 1.4 s, timestamps reach the drift limit, and the longest simulated wait is 1.27 s instead of 0.32 s | None. It needs several seals in a row during a repair |
