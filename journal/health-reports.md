# Health that counts voters

## Problem

Release 1 counted open links. With one of seven validators stopped and two wiped, it showed "Healthy, margin 1" while nothing could
finalize. `status` exited with 0 without a quorum. No diagnosis mentioned a clock or a duplicate key.

## How to know who can vote

| Option | Judgement |
| --- | --- |
| Signers of recent certificates | Cannot be forged, but a certificate stops at a quorum, and an idle or stalled ledger has none |
| Fields in the replica's gossip | A blocked replica could not report itself, and monitoring would be part of the protocol |
| Polling the peers' `/v1/status` | Needs their API addresses, and 160,000 more connections at 400 validators |
| **Reports on a lane and a thread of their own** | Chosen: 42 bytes to each peer every 2 s, and at once on a change |

A report is unproved, so what a faulty third can do with it is limited. It can make itself look unable to vote, which it could achieve by
not voting. It can look able and not vote, which the stall diagnosis catches. A claim about the recipient (banned, duplicate key, behind,
wrong clock) is critical only from more than `f` peers. A property test sends arbitrary reports from two peers of seven.

## Clocks

A one-way timestamp makes a slow link or a paused process look like a slow clock. Each report echoes the peer's last monotonic time, which
bounds the offset to an interval, and the value nearest zero is used. Links of 4 s then give no false alarm.

Comparing peers is not enough, because all clocks can be wrong together. Three more comparisons cover that: the last finalized timestamp
against the median, the wall clock against the monotonic one, and the clock of the host that runs `status`. After all clocks ran a day
ahead, the ledger still saves nothing for a day. Status now says so, but only a protocol change could shorten it.

## The status page

The page took differences of counters, and interpolated between histogram buckets that are a factor of 1.41 apart. A restart gave
-266,889 operations a second, and a p99 could exceed the slowest transfer. The validator now keeps five minutes of samples with exact
percentiles. It counts only batches whose timestamps fall in a period when it followed the ledger, so catching up is a gap.

| Which requests a validator times | Observations of 1,000 requests, over 7 validators |
| --- | --- |
| Every waiting call (release 1) | 1,613 |
| Those of its own member | 381. A wrong guess: after one slow answer, a client stays with another validator for five minutes |
| **Those that the client does not mark as a retry** | 1,000 |

In that last run, on six busy cores, `bench` had p50 776 ms and a maximum of 1,493 ms. The validators' p50 was 670 to 857 ms, and their
p99 1,346 to 1,491 ms.

## Found only on real processes

- Two processes with one key take all links from each other in turn, so the one without links said "check this host's network". Claims of a
  duplicate now outlive the link by 20 s. Both processes then named the duplicate first in 25 of 25 samples, one a second.
- With 3 of 400 validators started, the two booting peers headed the list of members to contact. They wait for the others, and are now left out.
- With `fdatasync` hung on three of seven, the others named those three as "disk blocked". No link or phase shows that fault.

The health thread used 0.002 core with 400 members and two connected peers. Its cost with 399 connected peers was not measured.

## The throughput chart

A fixed 3 s window showed an even 200/s as 100 and 300 when batches were 1.5 s apart. Dividing by the time between the batches'
timestamps was flat, but a screenshot showed 33,000/s at a true 4,500/s: five batches were proposed at once and proved slowly. The
divisor is now the time between their finalizations.
