# Recovery from a stall, packet loss and a retry storm

Four tests of `gates.rs` failed. Each run was traced by height, and by the CPU time of each kind of work on each machine. All figures are simulated.
Two figures with a slash are the median and the worst seed.

## A stall of 3 s

With 16 validators, the backlog drained in 1,792 / 2,991 ms over 8 seeds. The limit is 2,000. Links close in a stall and open one by one over 300 ms.
The leader cut full batches as soon as it had a quorum, so some provers missed them and could prove nothing until they had pulled them.

| Change, 24 seeds | Drain, ms | Seeds over 2,000 |
| --- | --- | --- |
| The leader waits for its links, leaves proofs to larger machines, and counts small batches as half | 1,670 / 2,316 | 2 |
| With full redundancy for 300 ms (dropped) | 1,739 / 2,514 | 2 |
| Instead, relays keep shards for peers without a link | 1,619 / 2,120 | 1 |
| With [smaller batches](prover-scheduling.md) too | 1,546 / 1,856 | 0 |

The last row still had full redundancy. The final code drains in 1,564 / 1,937 ms over 100 seeds.

## 40% packet loss for 2 s

Afterwards the heights were certified one by one, 350 ms apart, and the honest leader was replaced. We first suspected the repetition of votes.
But only the leader held the lost proofs, and a peer answered a pull only if it held all earlier proofs too. So each height spread only after the previous one.

Peers now answer with any verified proof. That is safe, because a wrong starting root is blamed on the signer. On 3 seeds, the backlog is gone
4.8 / 5.4 s after the onset instead of 9.0 / 9.4 s. 2 of 6 seeds still replace the leader, which is a known failure in `gates.rs`.

In both, L3 does so for the loss itself. No height is finalized for about 2.5 to 3 s, and `D` is 1.3 s. The exemption for congestion needs 4 or 5 failed probes in a row.
At this loss a probe fails with a probability of 64%, so many validators never see such a run: 53 and 54 of 100 complained, and 50 suffice.
Counting a majority of failed probes as congestion was not tried. `f` silent peers fail a third of all probes, so they could then restart the clocks of L3 at
many validators, and keep a stalling leader for longer.

## False loss reports on circuit 1

Its p99 was either 0.8 or 1.2 s, and a change of 4 ms in a parameter switched between them. A busy relay's shards came over 100 ms apart, followers reported
a loss, and full redundancy then raised the relays' load for 60 s. So lateness created work.

The timeout now follows the recent gaps between shards. Twice the longest gap kept the steady load from causing reports, but not the start of a burst, after which
p99 stayed at 2.5 s. At three times the test passes. The cost is that silent relays may be reported after 300 ms instead of 100.
This load is still near the modelled capacity: 1 of 4 seeds has a p99 of 1.5 s in its first seconds, above the test's 1 s.

## A backlog of small requests: not solved

The test stalls 16 validators for 3 s under 7,500 requests a second.

**Roofline.** Before the stall, the leader already uses 1.9 of its 2 vCPUs. The stall leaves 22,500 requests, and the simulated clients repeat each at a new
validator every 0.7 s. That is 32,000 calls a second, or 6.4 cores for their admission alone. A member's calls move together, so one
machine with 2 vCPUs gets up to 2.2 cores of them. The replica sees a call only after that cost, so no rule of it can shed this load.

The client library does not behave so. It defers a request behind its member's backlog, doubles its intervals, moves its route once per call,
and follows the ledger's latency. `has_backoff` simulates that.

| Clients | Change to the leader | Seeds | Backlog gone within 9 s |
| --- | --- | --- | --- |
| Default | None | 8 | Never; 4 honest leaders replaced |
| Default | The model gives execution its own thread | 6 | Never |
| Default | Shards from 500 kB, forwards 8 ms apart, no execution ahead, guests refused while votes are delayed | 4 | Never |
| Doubled intervals only | None | 4 | Not at the median |
| As the library | None | 8 | On 7 seeds, after 4.7 to 7.7 s. The other takes 22 s |
| As the library | Guests refused | 8 | Median 5.4 s; the same seed fails |
| As the library | Shards, forwards and execution as above | 8 | Median 5.5 s; the same seed fails |

In that seed, the leader gets 19,000 calls in its first second, and then serves 40% of all requests itself. None of these changes to the leader was kept.
The last row did lower the steady p99 from 640 to 566 ms, which may be worth a trial on real machines.
The test is unchanged, and remains a known failure.

### A second attempt

This time the CPU time was split by machine, second and kind of work, and costs were removed from the model to find upper bounds. There are three causes.

1. **The leader checked copies.** It filtered a forward only on arrival. A copy that then waited for its signature check was checked even if the request had
   been ordered meanwhile, and new requests waited behind it. On seed 3, with repeated calls made free and forwards 8 ms apart, the leader checked about
   80,000 signatures in 5 s and finalized 29,000 requests. It saw little of the backlog, so it cut batches of as few as 1,380 operations. Lateness lowered capacity.
   **This is fixed:** the same filter runs again when a check starts.
2. **Repeated calls take the CPU of provers and voters.** On seed 0, 130,000 calls arrive in the first second after the stall, and 54,000 in the fourth. In the model,
   admission shares one thread with a prover's execution, and has the priority of links. So proofs of 8,100 operations took up to 1.9 s instead of about 0.5 s, and small voters
   were over 1 s behind, while the leader often used half of its CPU. The node gives execution its own thread, and the API a lower priority. The model was left unchanged,
   because that change would loosen the test.
3. **The leader has little headroom.** It uses 1.7 to 1.9 of its 2 vCPUs before the stall. Even with free repeats, 2 of 8 seeds do not drain in time.

| 24 seeds | Honest leaders replaced | Backlog gone within 9 s | Late p50, s | Late p99, s | Longest wait, s |
| --- | --- | --- | --- | --- | --- |
| Before | 4, on 3 seeds | 0 | 3.5 / 8.8 | 6.5 / 14.9 | 9.1 / 18.7 |
| Copies are not checked | 0 | 1 | 3.5 / 4.9 | 5.9 / 11.2 | 8.9 / 15.3 |

Late requests are those created from 2 s after the stall. The fix removes the worst runs, and leaves the median as it was. With clients that back off, 7 of 8 seeds drain in time
with or without it. The seven main cases at 16 validators and 100 requests a second have identical figures, on 4 seeds each. It was not run on real validators.

```sh
cargo run --release -p silverbrook-simulator --example case -- stall --validators 16 --large-machines 8 \
    --requests 7500 --leader small --onset 4 --duration 12 --seeds 24
```

Each row below adds to that fix. None was kept.

| Change | Seeds that drain in time | Honest leaders replaced | Late p50 of the median seed, s |
| --- | --- | --- | --- |
| None | 0 of 8 | 0 | 3.9 |
| A refusal asks for a delay of 2 s instead of 0.5 s | 0 of 8 | 0 | 3.3 |
| Checks of 1,024 requests instead of 256 | 0 of 4 | 0 | 3.2 |
| Those checks, forwards 8 ms apart, shards from 500 kB, and no execution ahead at the leader | 0 of 4 | 2 | 3.9 |
| The previous row, and a validator that is 0.7 s late refuses held or ordered requests for 2 s | 1 of 4 | 0 | 2.1 |
| Only that refusal, for 3 s | 0 of 4 | 0 | 2.3 |
| Model: admission has its own thread | 3 of 8 | 0 | 2.3 |
| Model: a repeated call costs no admission | 6 of 8 | 0 | 0.9 |

The last row is what a perfect pacing of calls would give. A retry delay is the replica's only means of pacing, and it cannot reach the calls that queue during the stall.
Refusing an ordered request also withholds the receipt from a client whose first validator is faulty, which adds to the bound of P8.
So the test is still unchanged, and still a known failure of G3. A separate test asserts G2.
