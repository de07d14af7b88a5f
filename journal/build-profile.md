# A development profile, and two tiers of tests

**Problem.** Every test ran with `--release`. A change to one protocol file cost 10 CPU-minutes, the README's test command took 72 minutes on two cores, and no test checked for overflow.

**Profile.** `opt-level = 1`, incremental, with overflow checks. The dependencies and the crates that prove or hash have level 3 and no debug assertions, because Plonky3's evaluate every constraint again.
Single runs on 32 cores:

| Work | CPU time | Wall time |
| --- | --- | --- |
| All tests, from nothing | 68 min | 3 min 13 s, beside another build |
| The binary, after a new function in `replica` | 16 s | 8 s |
| All tests, after the same | 52 s | 8 s |
| All tests, after a new function in `types` | 114 s | 12 s |

Those are the best case: a function that nothing calls. The incremental cache takes 3 to 11 GB.
`cargo build` and `cargo test` select different features of the dependencies, so the first of each compiles the project's crates again.

One simulator test took 151 CPU-seconds at level 1, 148 without debug assertions, and 123 at level 2, on a busy machine. That did not justify slower rebuilds.

**Tiers.** Five programs take nearly all the time: the end-to-end tests, the simulator (4,600 CPU-seconds on a busy machine), the aggregation simulation (1,160), and the two recursion crates (740 and 300).

| Option | Verdict |
| --- | --- |
| `#[ignore]` on slow tests | Rejected: it already marks known failures, and each new test would need it |
| A runner with profiles | Rejected: plain `cargo test` would stay slow, and a fresh machine would first compile the runner |
| `test = false` on those five programs | Kept. CI runs the difference between all programs and the default ones, so none can be forgotten |

`cargo clippy --all-targets` omits a test program with `test = false`, so CI lints those in a second call.

**The fast tier on 2 cores.** At 449543ab the node's program did not end within 280 s, because of an [unlimited prefault](bugs/prefault-without-limit.md), and the others took 409 s.
A test that waits for 135 s and the audit crate's recursive proofs (66 s) then moved to the slow tier. At 95b644ee, `taskset -c 0,1 cargo test --workspace` passed 1,261 tests in 391 s after the build,
and its largest process took 3.2 GB. On a busy machine, 779f38e9 took 456 s, of which the storage crate's tests took 166.

**Link-time optimization for the release: tried, and not adopted.** Four validators at 30,000 transfers a second, on an idle machine with AVX2, three alternating runs of 25 s.
A follower's replica thread took 7.9, 7.9 and 7.5 ms per batch without it, and 7.1, 7.6 and 7.9 with `lto = "thin"`. Its jobs took 4.6 to 4.8 against 4.5 to 4.8, and p99 was 197 to 205 ms against 193 to 206.
The hot code is assembly, vector code within one crate, and cache misses. Fat LTO and one codegen unit were not tried.
