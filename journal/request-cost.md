# The cost of a request and of a call

## Problem

400 validators on virtual machines carried 30,000 transfers a second as about 7,000 requests of 4 one-transfer calls, in 17 batches a second.
A voter took 0.6 core and 450 to 550 MiB, and a leader with 2 vCPUs was saturated. [Earlier work](validator-cost.md) had measured larger
requests without calls. The largest items of the profiles were now Ed25519 point decompression and, in bursts, scalar BLAKE3.

## Changes, each measured alone

Times are from `measure_batch` on one thread with AVX-512: the least of 51 repetitions, in the best of three alternating runs. The machine was
loaded, and the worst run was up to 40% slower. A column is a batch's requests times their calls.

| Change | Step | 440 × 4 | 400 × 40 | 4,000 × 1 |
| --- | --- | --- | --- | --- |
| Transfer keys are decompressed once per epoch | Check, ms | 4.4 to 3.4 | 5.2 to 4.1 | 25.4 to 25.7 |
| Short inputs are hashed 16 at a time, calls are borrowed, and the form is checked once | Check, ms | 3.4 to 3.0 | 4.1 to 3.9 | 25.7 to 24.5 |
| | Receipt tree, ms | 1.47 to 0.26 | 11.1 to 2.8 | 5.9 to 0.95 |
| | Lanes, on the replica thread, ms | 0.85 to 0.33 | 3.2 to 2.3 | 1.53 to 0.83 |
| Compact extensions; the old size is computed | Encoding, kB | 85 to 68 | 347 to 245 | 547 to 467 |

- **The own batch equation is back.** It had been removed as too much risk for 2.4% of the CPU. With frequent batches, most requests of a batch
  have different members, and all decompression had grown to an eighth of a voter's CPU. Tests compare it with the library on the ZIP-215 edge cases.
- **The BLAKE3 library** has no public function for many short inputs, so `HashQueue` has its own compression on `wide` vectors. My first version
  was a loop over lanes for the compiler to vectorize. It was not vectorized, and the receipt tree gained only 30%.
- **Request ids** are in 1,024 shards by a keyed hash, and one shard is swept every 10 ms, so the index by expiry is gone. `measure_ordered 350`
  went from 240 to 320 µs a batch to 110 to 145, and from 58 to 48 MiB. The hash is still SipHash, because members choose the ids.
- **Idempotency keys** find their table once per request: `measure_ordered 350 1500` went from 1.07 to 1.11 ms a batch to 0.73 to 0.85.
- **The index** sorts each kind of key separately, and accounts by radix. In the storage example `measure`, its thread went from 292 to 354 ns
  a transfer to 248 to 272.
- **The request filter** had a fixed 4 MiB, which by calculation gives 38% false positives after 130 s at 100,000 requests a second. Generations are now sized by
  the rate, at 2 bytes a key for up to 15 minutes: 13 MB at 7,000 requests a second, and 180 MB at 100,000.
- **The replica thread polls frames at most once a millisecond**, after a burst of 8. Job results still wake it at once. This was not measured alone,
  and neither was keeping a chain batch's operation count, which was 1% of a voter's profile in a burst.
- **The leader checks forwarded requests on plain threads.** In the rayon pool each short job woke all threads, which then yielded dozens of times.
  On 4 validators at 1,500 requests a second for 5 s, two alternating runs, all job threads went from 1.46 and 1.58 s of CPU to 0.95 and 0.80, and from
  about 314,000 context switches to 17,000. The median latency did not change.

With the first two rows, the request ids and the poll limit, six validators of the next run with 400 took 0.49 to 0.55 core. The two that had never
held a prover's memory peaked at 405 and 419 MiB. That run was shorter and had other changes too. **The target of 0.4 core is still missed.**

## Tried without gain

- Writing an operation's encoding at once, and an empty annotation without `memcpy`: 0.04 ms per 16,000 transfers. Not kept.
- A shorter purge delay of the allocator could not be judged: on the loaded machine every validator became a prover. In the real runs a purge
  frees up to 110 MiB, of which half is back within 6 s.

## What is left

| Item | Share of a voter at 30,000/s | Why it stays |
| --- | --- | --- |
| Ed25519 | About 16% | A signature costs 6 µs, about half of it to decompress `R`. A SIMD square root would need our own curve arithmetic, because the library builds a point only from its encoding. 100,000 requests a second thus take 0.6 core |
| BLS, on the replica thread | About 14% | A worker would save no CPU. Only fewer certificates would |
| Peer links | 12% | Mostly system calls. Keepalives are unchanged |
| The read store | 8%, and 15% in a burst | It would have to defer hashing for over a second, which the first reader and a backup prover would pay for |
