# What a leader's timers allow for

Figures are simulated unless they say otherwise. Those with 100 validators are of
`case colluding --validators 100 --large-machines 12 --steal 100 --library-clients --faulty-leaders 2 --duration 16`.

## Problem

On real validators, two colluding leaders held a transfer for 6.3 s with 400 validators, and for 6.9 s with 100. Every complaint that ended their terms was logged with an allowance of 1.4 to 2 s.
With 100, the slowest 1% waited 1.9 s for a cut, 0.3 s for their own proof, and 3.0 s until a quorum had it and all earlier ones.

The simulator showed the sequence. The colluders relay no shards, so the proof of one small batch reaches only them. The leader keeps cutting, and the backlog makes its batches large.
The allowance followed the largest recent batch, so the missing proof had 2 s instead of 1 s, and the quorum delay could extend that further. The next faulty leader did the same with the same batch.

## Options

| Option | Result |
| --- | --- |
| No allowance at all | Three honest leaders were replaced in 4 runs. A successor's backlog takes a slow voter 1.5 to 2.2 s |
| An allowance from the load of all but the `f` heaviest members | Not built. Colluders could not raise it, but an honest leader would get none for one member's settlement, or for the colluders' own flood |
| One limit on a batch's age in place of `late_votes` and `late_batch` | At 0.6 `T`, a leader that delays certificates by 500 ms kept its term. At `T`/2, slow provers alone would cause trials. Both timers stay |
| **A proof gets time only for its own batch. The other timers allow for the finalized load** | Chosen |

For each honest term, a probe recorded the longest value of each timer at the validator whose complaint would end the term. In 18 runs of faults, bursts and overload on both circuits,
a proof took at most 1.26 s for a full batch, and a batch's age reached 2.2 s. A proof first got a quarter of its batch's allowance, up to 0.75 `T`. It now gets a third, up to `T`, and a full batch extends `finality` by up to `T`, for the successor below. The table of changes has the first limits.

## Each change

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The timers | Longest wait of 12 seeds: median, worst | 7.9, 12.0 s | 4.1, 5.9 s |
| A new leader assigns only provers that have signed its QC | The same | 4.1, 5.9 s | 4.1, 4.9 s |
| The first responsive prover joins a retry | Longest wait with silent provers, 16 validators, 16 seeds | 1.10 s | 0.78 s |
| A proof that a later one has overtaken earns no trust | Worst ratio of p99 with slow provers | 2.33 of 8 seeds | 1.92 of 16 |
| Smaller batches for a first choice without a record | Longest wait of 12 seeds | 4.1, 4.9 s | 4.1, 4.8 s. Not adopted |

On 100 real validators, one run after the first four changes had a slowest transfer of 3.4 s, and a p99 of 1.47 s after the last faulty leader. The second leader stayed for 12 s, at a p99 of 1.1 to 1.6 s, until it stalled.

## What the old allowance had hidden

| Fault | Cause | Fix |
| --- | --- | --- |
| Two seconds of 40% loss on every link replaced an honest leader on 3 of 6 seeds | Lost proofs spread by pulls, which took up to 0.8 s after the loss | The timers of L3 start `T` after congestion. A pull also asks a peer that claims the proof; that was not measured alone |
| After that loss, two provers carried the backlog | An overtaken assignment that was lost kept its prover unused for 16 s | It only costs the prover its trust. The longest wait of 12 seeds fell from 7.4 to 4.1 s |
| The leader resigned as the loss ended, on 2 of 12 seeds | The 25 statuses of two link tests looked timely by chance | Statuses count over the whole series of tests |
| An honest successor lost its term on 1 of 8 seeds with a slow voter | It assigned an inherited batch only after its first QC, so that proof did wait for votes | It assigns provers at once |

The rule about a QC's signers halted a ledger whose nearest quorum only votes. A model-made review found that before the release.

## What remains

- **A successor's backlog.** With 400 validators and pipelined rounds, one of four seeds breaks gate G2. The successor cut 97,000 transfers within 0.25 s, and their first proof reached it 2.2 s later. Its log has gaps of 0.3 s, so it was
  probably short of CPU time; that was not confirmed. The longer limits moved its replacement from 3.8 to 4.6 s into its term. A next attempt should limit a new leader's first window. The earlier timers were not run on these seeds with pipelined rounds.
- **Certificates.** A faulty leader can take `certificate` for its first TC, its first QC and each finality certificate, and can claim the slowest honest validator's delay. An honest leader with `f` voters absent needs the same.
  It can also raise `N` by finalizing its accomplices' requests, which an honest leader must serve too. So 1.1 s for each faulty leader conflicts with gate G2.
- **Gate G3 with `f` absent.** It is no backlog. The gate asks for a median within twice the earlier p99, about 1.0 to 1.2 s. With 400 validators the median stays near that limit, at 0.94 to 1.13 s: 0.15 for the cut,
  0.3 for the larger batch's proof, 0.2 for the QC and 0.33 for the last finality vote. One late second anywhere in the run fails the gate.
- **The resignation under junk proofs** did not recur on that seed, so its cause is unknown.
- **A stopped leader** still costs 1.5 s, of which 0.6 s are `silence`. The slowest honest machines pause for 0.4 s, so that timer cannot be halved. A handover that overlaps two terms was not built.
- **Evidence against provers** is not passed on. A validator that only followers have banned now loses its trust at its first late proof, and `inconsistent-shards` raises p99 by at most 1.88 instead of 2.05.
