# The gateway

## Problem

A trading system in any language needs exactly-once transfers, without signing or verifying. The ledger executes one
signed request once, but a member cannot sign a request per HTTP call: every validator checks every signature. So many
idempotency keys share one request, and the mapping must survive a crash of the gateway. The target is at most 20 ms
added at p99, with 15,000 transfers/s from one member.

## Design

One task assigns keys to requests. It fsyncs the signed request and its keys in one fjall batch, and only then sends.
Being the only writer, it serializes concurrent calls with one key without a lock per key. Operations are signed again
only after f + 1 validators have signed that the request expired.

A result waits for a second fsync, of the verified height, so that a balance read after a restart is never older than a
result returned before it. The alternative is to hold reads after a restart until the recovered requests resolve. It
would save one fsync (0.7 ms at p50 and 5 to 8 ms at p99 on the busy test disk), but make reads depend on the ledger's
liveness. It was not built.

## What the libraries do

Read in the source of fjall 3.1.14 and axum-server 0.9.2.

| Assumption | Finding |
| --- | --- |
| A batch is durable before it is visible | Yes: `commit` syncs the journal before it updates the memtables, and a failed write poisons the database |
| A request recovered after `kill -9` is durable | Yes: recovery syncs the journal. Otherwise a request whose fsync was interrupted could be sent, lost in a power failure, and signed again |
| Two gateways cannot share a directory | Yes, by a file lock. Its error now names the directory |
| A new database survives a power failure | Not quite: fjall syncs its directory but not the parent, and uses the umask. The gateway now creates it with mode 700 and syncs the parent |
| Writes to different keyspaces are independent | No: one journal lock is held across the fsync. See the first change below |
| The server closes idle connections | No: axum-server disables hyper's header timeout. The gateway has its own accept loop, which sets it and a first-request timeout |

A client generator found one more fault: the receipt response had no schema, and so no typed body.

## Measuring

Finality varies more between two runs than the 20 ms in question, so `bench --gateway` sends a control group of the same
member's transfers through the client library in the same run. All runs shared 32 cores with compilers and simulators,
at load averages of 60 to 250. They rank the options only roughly, and do not show whether the target is met.

| Change | Added p50, ms | Added p99, ms | Setup |
| --- | --- | --- | --- |
| First version | 65, 207, 59 | 41, 41, 66 | 15,050 calls/s, tmpfs, alternating with the next row |
| Release waiters before the resolution is written, and record the height once per request instead of once per call | 46, 30, 31 | 39, 26, 30 | The same |
| 4 threads, 4 connections | 73, 275, 46 | 61, 76, 20 | 30,000/s, over half through the gateway, on disk, alternating with the next two rows |
| 16 threads, 7 connections | 62, 79, 24 | 36, 136, 102 | The same |
| Also up to 16 transfers per call | 8, 47, 7 | 17, 1, 4 | The same |
| Final code, 1 transfer per call | 48, 15, 16 | -394, 17, 39 | 30,000/s, a fresh devnet per run; the ledger's p99 was 5.3, 0.5 and 3.9 s |
| Final code, up to 16 per call | 12, -20, 8 | 16, 21, 5 | The same; 1.0, 11.3 and 1.4 s |

- The first version wrote each resolution under the journal lock before it responded, and then queued every call on one
  mutex to check the height. Removing both was a gain in all three pairs.
- More threads lowered p50 in these three pairs, but in only two of three earlier pairs, and p99 shows nothing. They are
  kept for the arithmetic: a batch releases all its calls at once, and the last response waits for the others.
- Wrong guess: that the fsyncs dominate. On tmpfs, 30 ms remained. A call costs about 80 µs of CPU time, against 26 to
  30 µs a transfer in calls of 15. The profile is flat across HTTP/2, axum, the allocator and the memtable, apart from
  first-touch page faults, which were a quarter of it in a run with a large backlog.
- With the provers starved, finality took over 4 s, and about a second was added. The likely cause is the limit of
  65,536 concurrent calls, which 15,000 calls/s reach in 4.4 s.
- At a fixed linger of 5 ms, a stall of 10 s reaches the limit of 2,048 pending requests. The gateway now lengthens its
  linger as the client library does. That change was not measured by itself.

## Where the added latency is

On five 8-vCPU machines the gateway adds 21 to 24 ms at p50 and 20 to 28 ms at p99, at 15,250 calls/s of one transfer.
Temporary timers, on one 32-core machine at a load average of 110, split the median as follows.

| Stage | First | With one task storing heights |
| --- | --- | --- |
| Linger and the request's fsync (the control group lingers too) | 6.0 ms | 6.6 ms |
| Storing the verified height | 10.2 ms | 2.6 ms |
| From there until the handler runs | 0.6 ms | 4.2 ms |
| Added p50, three alternating runs | 28, 25, 28 ms | 37, 30, 25 ms |
| Added p99 | 24, 24, 19 ms | 65, 41, 30 ms |
| Added p50, five more, without timers, at a load average of 55 | 33, 30, 27, 31, 14 ms | 30, 31, 25, 23, 18 ms |
| Added p99 | 24, 45, 18, 24, 19 ms | 40, 31, 48, 34, 23 ms |

Wrong guess: that the mutex in front of the height's fsync cost 10 ms. Without it the time moved to the next stages, so
the change was dropped. A batch releases 1,500 to 3,000 calls at once, and a call costs about 90 µs in the gateway and as
much in the load generator, so the responses queue for the CPU wherever they are released. Giving the load generator 16
threads (33, 21 and 36 ms at p50, against 37, 34 and 37) and turning off mimalloc's purging (26, 34, 34) were within
the noise. The remedy that works is several transfers per call.

## Cutting the cost of a call

**Roofline.** At 15,250 calls/s and a batch every 130 ms, 2,000 calls complete at once. A call must wait for two fsyncs
that the control group does not: 2 to 4 ms here. Its response is about 170 bytes of JSON and two HTTP/2 frames, which we
estimate at 5 µs on each side with warm caches. So 2,000 responses need 10 ms of CPU on each side, or 2.5 ms on 4 threads,
and the floor is about 5 ms added.

**Setup.** A real ledger on the shared machine stalled for seconds, so the options ran against a mock that certifies a batch
every 130 ms and responds 400 ms later. The gateway and `bench --rate 17430 --dominant-share 1 --gateway 0` shared 8 pinned
cores of 32, at load averages of 10 to 475. CPU time is that of each whole process over 4 s, per call.

**Profile.** No store read and no work that could be done once per request remained after the receipt. With huge pages quiet,
the gateway spent 33% in the kernel (mostly waking threads), 16% in h2, 13% in the allocator, 10% in Tokio, 9% in axum, 2% in
the store and 2% in JSON. On 2 cores a call cost 58 µs instead of about 100, so much of the cost was moving calls between threads.
In runs with a backlog, 22 to 34% of both processes went to zeroing huge pages, and the added p99 was 0.1 to 2 s.

Each row adds to the one above, on tmpfs. Rows 3 to 6 alternated with each other, and so did rows 7 and 8.

| Change | Gateway, µs | `bench`, µs | Added p50, ms | Added p99, ms |
| --- | --- | --- | --- | --- |
| Before | 98, 114 | 116, 122 | 29, 41 | 232, 272 |
| No huge pages. The gateway's memory fell from 140-200 to 95 MB | 95, 100 | 100, 109 | 10, 9 | 13, 15 |
| `bench` on h2 instead of reqwest, with typed bodies and a task per connection | 97, 89, 94 | 59, 57, 56 | 12, 24, 15 | 16, 31, 18 |
| Token and limits checked before routing, no axum-server wrappers, one task storing heights | 81, 83, 83 | 52, 59, 50 | 11, 24, 10 | 14, 33, 12 |
| The gateway runs a connection's calls on the connection's task | 76, 70, 72 | 56, 53, 51 | 12, 15, 8 | 16, 20, 8 |
| Dropped: `spawn_blocking` instead of `block_in_place` for a request's fsync | 73, 74, 74 | 61, 55, 52 | 14, 12, 8 | 15, 14, 9 |
| The row above again | 61, 65, 75 | 42, 45, 52 | 6.5, 7.2, 7.2 | 7.2, 7.6, 7.8 |
| Write after every 64 responses (without `spawn_blocking`) | 81, 74, 62 | 58, 53, 42 | 5.9, 5.8, 5.4 | 6.6, 6.5, 5.9 |

One task per connection gives up parallelism within a connection, so the same load also ran over one connection instead of 7.

| One connection | Gateway, µs | Added p50, ms | Added p99, ms |
| --- | --- | --- | --- |
| A task per call | 103, 101, 91 | 28, 25, 25 | 38, 30, 34 |
| One task, which builds every ready response before it writes | 52, 48, 51 | 30, 28, 29 | 33, 31, 31 |
| One task, which writes after every 64, so the caller reads meanwhile (later runs) | 47, 55, 50 | 8, 11, 17 | 13, 24, 82 |

All changes together, alternating with the old binary, with the data on disk:

| Ledger | Binary | Gateway, µs | `bench`, µs | Added p50, ms | Added p99, ms |
| --- | --- | --- | --- | --- | --- |
| Mock | Old | 80, 94, 99 | 71, 96, 110 | 18, 16, 15 | 394, 329, 14 |
| Mock | New | 62, 71, 71 | 41, 47, 52 | 16, 9, 10 | 58, 10, 11 |
| 4 validators on the other cores | Old | | | 29, 506, none; 30, 53, 54 | 51, 203, none; 21, 654, 201 |
| The same | New | | | 17, none, 20; 37, 15, 15 | 19, none, 27; 364, 32, 16 |

"None" is a run that left transfers unsaved 5 s after its end, at a load average of 130. In the run with 364 ms the ledger stalled for 4.7 s.

Part of the gain is the load generator's, and a caller with a slow HTTP client will not see that part. The gateway is still
several times above the roofline: what remains is spread over h2, axum and cache misses on calls that were idle for half a
second. Going further means serving this route on h2 directly, which was not built.

The first version queued a connection's streams without a bound, and relied on HTTP/2's limit of 16,384. A model-made review found that a reset stream leaves that
limit before its future is dropped: in a test that sent and reset 12 full bursts, 196,000 calls were held at once. A connection now holds at most twice the limit.

## Deleting keys

A call of one transfer stores 70 to 95 bytes: 100 GB a day at 15,000 calls/s. Deleting a key lets a late retry pay twice.

| Option | Why not |
| --- | --- |
| Delete after a period, as payment APIs do | The late retry pays twice, silently |
| Keep a digest of each deleted key | Still unbounded: a fifth of the size |
| Require sequence numbers | The caller's threads would have to share a counter |
| Require a time header | A retry that regenerates the header pays twice |

A UUIDv7 carries its creation time inside the key. The gateway deletes those by age, stores the time up to which it has
deleted, and refuses an unknown key below it. New data starts with that horizon at its creation time, so a retry is
refused after a lost disk too. Other keys stay for ever. Only the hyphenated form from 2024 on counts, since one in 64
hexadecimal hashes has the version bits by chance.

Measured on the store alone, with 1,000 keys a request, on the shared machine:

| Case | Result |
| --- | --- |
| 30 million UUIDv7 keys, the last 3 million retained | The directory stays between 435 and 897 MB, with journals of up to 512 MiB |
| Look-up, write and deletion of a UUIDv7 key | 0.6, 3.5 and 3.3 µs |
| Look-up and write of a random key, up to 5 million | 6.4 and 7 µs |
| Start after that run of 30 million | 8 s |
| Start, at four points up to 5 million keys: journals of 512 MiB, or of 64 MiB (chosen) | 1.9 to 2.3 s, or 0.3 to 1.0 s |

## On separate machines

4 validators and the load generator on five 8-vCPU machines, 15,300 single-transfer calls/s for 30 s, run alternately. The newer load generator is also cheaper, which is part of the gain.

| Commit | Added p50, ms | Added p99, ms |
| --- | --- | --- |
| 2be88dc | 24, 33, 21 | 27, 110, 26 |
| 69b54a1 | 16, 14, 17 | 15, 20, 22 |

## After a receipt

Temporary timers, on an idle 32-core machine with 4 validators, three runs each. The last two columns count from a height's first receipt.

| Load | Added p99, ms | Storing the height, p50 | Handler resumes, p50 | Response leaves, p50 |
| --- | --- | --- | --- | --- |
| 15,000 calls/s of one transfer, 7 connections | 13, 22, 21 | 1.5 | 3.9 | 7.9 |
| The same, with 12 threads in `bench` | 20, 19, 23 | 1.6 | 3.7 | 7.7 |
| Also 15 connections | 10, 12, 14 | 1.5 | 3.5 | 6.4 |
| 7 connections, with a daily limit and a call log | 47, 42, 40 | 1.5 | 7.2 | 16.3 |
| 100,000 transfers/s in calls of 100 | 8, -1, 15 | 1.3 | 0.9 | 2.7 |

The fsync takes 1.5 ms, but responses leave 4 ms after their handlers resume. By reading, the checkpoint's task cannot run until the connection that woke it has polled all its ready calls.
It now starts before the calls are woken. The call log doubles both times, so result lines that meet a write in progress now share the next. **Neither change was timed.**

## The order of a batch's responses

p99 is the wait of the oldest calls of the slowest batches. By reading, those had a random position among a batch's 2,000 responses: receipts wake their calls in any order, and each call then
waited again, for the checkpoint, on a `watch` channel that spreads its waiters over 8 lists. In commit 5d1c647c the checkpoint's task resolved the calls itself, oldest request first, and so woke each once.
**It gained nothing on an idle machine, and was reverted.**

One validator on 4 cores, and the gateway with `bench` on 4 others, at a load average of 70. Five alternating pairs of 8 s at 15,250 calls/s. p99 itself is noise there, so the table has
the longest wait of a height's calls, less that of its control group, as the lower quartile over the heights. Eight earlier pairs had only the median, which was lower in five.

| Order | Added to a height's longest wait, ms |
| --- | --- |
| Any | 32, 40, 64, 35, 36 |
| Oldest first | 22, 28, 35, 22, 18 |

On 32 idle vCPUs with AVX2, four validators and 100,000 accounts, in three alternating rounds of 8 s:

| Load | Added p50, ms | Added p99, ms | p99, ms |
| --- | --- | --- | --- |
| 15,250 calls/s, in any order | 15, 15, 14 | 16, 22, 20 | 218, 209, 207 |
| Oldest first | 14, 15, 17 | 18, 18, 21 | 208, 204, 214 |
| Oldest first, with a daily limit and a call log | 26, 29, 30 | 39, 39, 45 | 225, 226, 238 |
| Oldest first, 100,000 transfers/s in calls of 100 for 6 s, all saved | 12, 9 | 8, 16 | 802, 808 |

So the order of the responses is not the cause. The oldest calls are delayed as much as the median ones, and calls of 100 nearly as much as single ones. The next step is to time the stages before a receipt.

A profile of the gateway at 15,250 calls/s, on a machine with a quarter of its time stolen, had 20% in the kernel's scheduler and its locks, 7% in the allocator, and no function of ours among the first 16.

**A daily limit caps the rate** at 16 requests of 960 calls in flight. On that machine, where the ledger's median was 0.6 to 2.2 s, such a token saved 5,200 to 6,700 of 15,250 calls a second, while
one without a limit kept up. The cap explains only a part of that, and the rest was not traced.

## Behind HAProxy

1,500 callers, 3 of them with 1,000 transfers a call, while each of two gateways restarted twice. HAProxy 2.6, the callers, the gateways and 4 validators shared 4 cores of a busy machine. Two runs each.
Every balance agreed after the callers' retries.

| Connections to the gateways | Failed calls with SIGTERM | With SIGKILL |
| --- | --- | --- |
| HTTP/1.1, one for each call | 7,131; 6,325 | About 6,300; 1,680 |
| The same, and unchecked backup servers | 4,947; 7,274 | About 6,100; 3,600 |
| Also HTTP/2, shared | 0; 0 | 7; 6, all too large for HAProxy's retry buffer |

The handshakes of a failover delayed the survivor's checks past 500 ms, and HAProxy then had no server. My first guess, the backup servers, did not help, because connections timed out too. They stay, for reads
during an outage. With 1,000 callers on 8 cores, the first configuration also failed no call on SIGTERM.
