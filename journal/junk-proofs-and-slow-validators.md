# Junk proofs, and the slowest validator

Figures are simulated unless they say otherwise. The case is 400 validators with `--steal 100 --library-clients`, of which 133 fail at second 6. Latencies are p50 / p99 in seconds, from 5 s after that.

## Junk proofs: the flood, not the provers

With junk proofs the p99 was 1.6 to 5.2 s, against 1.7 to 2.2 s after a crash. The timeline of a bad seed showed that hardly any batch waited for a junk prover. Three other things happened.

1. Each sender used its burst of 500 kB, so every validator read 66 MB in 2 s, and then more after each short pause. A proof took 400 to 700 ms to reach the leader, instead of 100.
2. A pause lasts as long as its overdraft, so a sender was paused at different times at different validators. The leader chose it as a relay, the shards were lost, and the full code returned.
3. For 6 s the senders still signed certificates now and then. Clients whose own validator had stopped forwarding moved to those signers, and lost a hedge delay at each.

The burst exists for honest relays in another term. No honest validator sends a response to a peer that has asked for nothing, so such a response now gets no burst, and a pause of about 20 s.

| Version, seeds 0 and 1 | p50 / p99 | Median Mbit/s |
| --- | --- | --- |
| Delegation, short full code, and no relaying for a minute after a pause | 1.16 / 2.42, 1.12 / 3.25 | 84, 87 |
| The penalty for unrequested responses | 1.21 / 1.66, 0.99 / 1.35 | 34, 34 |
| With the catch-up below, class 3 batches and site collectors | 1.06 / 1.38, 0.96 / 1.38 | 35, 33 |

A ban would not be safe, because a restarted validator has forgotten its requests. Checking the junk in order to ban its sender costs each validator 133 checks, which is as much as the flood.
Passing on the evidence against a prover costs the same, so only that against a leader is passed on. A flood of other messages still gets the burst.

Those runs last 12 s beyond the onset. Over 20 s, two of six seeds had an honest leader tried, with a p99 of 3.0 and 3.9 s, after about 10 s of the full code with trailing validators as relays.
The full code now ends once 7/8 of `f` are absent, and spares two trailing validators for each absent one. Sparing all of them is not safe, because faulty claims can make a third of the honest ones trail.
Eight seeds then had a settled p99 of 1.40, 1.41, 1.56, 1.57, 1.60, 1.66, 1.83 and 1.85 s. An honest leader resigned in the first. With 125 faulty, two seeds had 0.67 and 0.84 s, and 0.74 and 0.78 s after a crash.

The slowest request takes 4 to 15 s: its client calls several faulty validators in a row, chosen from the signers of its last receipt.

### A smaller scheduler

A scheduler of volunteers would replace about 550 lines. It was not built. In these timelines the time of a proof follows from the batch's size, and retries occur only during the flood.
Its 4 to 7 proofs a batch would also all compete for the one delegation of a height.

## The slowest validator

At 25 batches a second, a machine with 60 to 75% steal falls 40 heights behind. It lacked only the time to verify, but

- it pulled the proofs that waited in its own queue,
- it fetched whole heights of which it held every part,
- and it repeated each of 12 requests to three peers every 250 ms, because the answers were late.

So being late created work. After a crash the quorum needed it, and it caught up in 4 s. It now fetches only heights of which it lacks a part, and repeats only the lowest request while answers arrive.
On 100 validators, honest leaders were replaced in 1 or 2 of 6 seeds before, and in none after. The longest wait of the worst seed fell from 7.1 s to 3.7 s.

On 400 real validators, the two slowest spent 40 ms on a proof's check and 48 ms on a batch's, against medians of 7.5 and 9, mostly waiting for a core. Both aggregated for the whole run.
A validator now also trails if its checks take twice the median. In the simulator that changed nothing beyond the noise, because its slow machines also pause, and trailed already. It has not been measured on real ones.

### Not built

- **Skipping a batch's check until the QC arrives.** It would save a trailing validator a quarter of its time [estimated]. But an eighth of the validators would stop voting, and a QC would then need the farthest site.
- **Cancelling a running aggregation step.** A trailing validator pauses it only until its claim is due, and claims no further one.

What remains is the model's floor: each of three votes in series waits about 300 ms for the last of a dozen machines that pause.
