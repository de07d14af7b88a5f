# Pacing by the quorum, and less work for slow validators

All figures are simulated: 400 validators, 30,000 transfers a second, `--steal 100`. Latencies are p50 / p99 in seconds, from 5 s after
the onset, over 7 to 15 s of load. Two seeds show only large effects: p99 varies by about 0.3 s between runs.

## Problem

With 133 validators absent, every certificate waits for the slowest machine. After the redesign of leader replacement no honest
leader was removed, but a crash still gave 1.89 / 3.19 and never settled. That machine had to verify about 8 batches a second, and to relay.
`leader_timeout_ms` also set the size of a batch, so neither could be tuned alone.

## Each change

The first version had all changes. Each row below it lacks one. The case is `crash`.

| Version | Seed 0 | Seed 1 |
| --- | --- | --- |
| None of the changes | 1.89 / 3.19 | Not run |
| First version | 1.18 / 1.57 | 1.12 / 1.56 |
| The interval at most doubles, and a batch takes half of what waits | 1.10 / 1.68 | 1.19 / 2.53 |
| Slow voters relay | 1.20 / 1.88 | 1.08 / 1.62 |
| No validator trails | 1.03 / 1.41, and an honest leader is replaced | Not run |
| A term starts with the full code and with redundant proofs | 1.15 / 1.60 | Not run |
| **Chosen**, before a last rounding of two parameters | 1.21 / 1.73 | 1.08 / 1.45 |

No single change explains the gain. A slow machine near saturation recovers with any of them.
Overload of 100 validators with `--weight 4` saved 160,000 and 170,000 a second with the first version, against 167,000 and 169,000 before.

## What failed

- **Stretching the interval whenever votes are late.** On circuit 1, where bytes are the limit, p99 rose from 1.35 to 1.87. It now stretches beyond
  double only while a QC's last vote trails its median one.
- **Sparing every validator that says that it trails.** Without its large provers, the overloaded ledger saved 147,000 a second. On circuit 1, p99 was 1.87 instead of 1.02.
  Only small machines trail now, and only the leader's own measurement removes a relay.
- **No redundant proofs at a term's start.** It gained nothing after a crash, and colluders with false claims had an honest successor replaced in a test.
  The real cost was the leader's copies: up to 16 of a full batch for one retry. Backup provers now get only a reference.
- **A short period of the full code after every first loss.** Silent relays cause a second loss. It ends early only if many validators are unusable.
- **A smaller window under overload.** A light member's p99 fell from 2.4 to 1.6, against a limit of 1.1, and throughput from 147,000 to 86,000.
  A full batch needs 0.5 s for its proof alone, so no window meets that gate.
- **A virtual time that advances by a share of the service,** so that a light member passes heavy members' equal requests. Its unit test passes, but two
  simulated scenarios then exceed their limits, by 2% and 15%. The cause is not known.
- **A burst of 5 batches instead of 4** passed the default seeds of two tests of draining, and was no better on 48. It stays at 4.

## Junk provers, and clients

The first version gave 1.09 / 2.33 under `junk-proofs`. Part of the remaining tail is clients: the longest wait was 3.6 s, and 2.6 s from the first honest validator.
The cases' clients moved to a random validator whenever a request took 0.7 s, and a third of those are paused at the leader.
The library did the same for 5 minutes. It now stays with its own validator, and `--library-clients` models that.

Under `colluding`, the first version with those clients gave 1.39 / 2.93 and 3.03 / 8.52. In both runs the honest successor resigned during its backlog,
which rule L6 no longer allows. The chosen version has not run these two cases at full size.
