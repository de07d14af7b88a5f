# The wall time of CI

`.ci/run` took 1,665 s on an idle machine with 32 cores. Nearly all of it ran in series: about 100 test programs, and among the end-to-end tests one cluster at a time.

## Where the time goes

On a machine with 8 vCPUs, one run each:

| Part | Wall time, s | CPU time, s |
| --- | --- | --- |
| 102 end-to-end tests, one after another on 4 vCPUs | 614 | 1,104 |
| The other 100 test programs, one after another | 645 | 3,377 |
| Of those: the simulator; aggregation's simulation; both recursions | 287; 82; 89 | 1,677; 519; 683 |
| The whole script after the changes, from a fresh clone, without its Python steps | 1,855 | 11,130 |

So over half of the CPU time is compilation and the two further instruction sets, and a cluster keeps under two cores busy.

## Options

| Option | Result |
| --- | --- |
| One cluster on every four cores | Chosen. 294 s on 8 vCPUs, against 614 s in series. It also speeds up a plain `cargo test`. Two cores still run one at a time |
| Several clusters without core affinity | Not tried. A devnet sizes its spinning provers for the cores that it sees, so each would size itself for the whole machine |
| Builds, lints and tests under virtual time side by side; tests with deadlines afterwards | Chosen. The first part kept the 8 vCPUs over 90% busy. Overlapping the second part with it would risk missed deadlines |
| A process per test, as cargo-nextest runs them | Not tried. The proof tests share proofs and keys through statics, which each process would compute again |
| Sharing genesis proofs among end-to-end tests | Not tried. Over half of the tests take under 3 s |
| No debug information in CI | Chosen, and not measured alone. A panic still names its line |

The build with the adversaries replaces the binary, so it used to run last. Both binaries are now copied aside, and the tests take a path from `SILVERBROOK`.
Cores and ports are reserved by the names of abstract sockets, which work across processes and leave no file behind.

## What it found

The tests that need the adversaries were selected by a written list, which omitted the switch of rules. The list is now the difference between the two builds' tests.

On two cores, 11,130 s of CPU time is about 90 minutes. Only less compilation or fewer instruction sets would shorten that.
