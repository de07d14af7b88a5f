# A command could abort after its result

**Found by** one run of `members_join_and_leave_under_load`, in which a signal ended a `transfer`. The test recorded no signal number, and 4,489 repeats passed.

**Cause,** by reading. `main` returns while the runtime's threads still run, and `exit` calls the destructors of C libraries. That of AWS-LC frees its global random generator.
A thread that then draws its first random bytes, as for the TLS handshake of a hedged call, finds a null pointer and calls `abort`. A preloaded library that forced this order gave SIGABRT.
A `transfer` on a plain devnet draws none, but the client calls a published address over TLS, and this test adds a validator that has one.
That the test met this very race is not proved. The destructor of mimalloc also runs beside those threads.

**Fix.** The process flushes its output and ends with `_exit`, so no destructor runs. Waiting for the threads would need a timeout, after which the race remains.

**Test.** `command_keeps_its_output_and_exit_code_if_a_library_destructor_would_abort`.
