# A blocked call log hung the whole gateway

**Found** by a model-made tester at 798aa2b0. With a full pipe as the log, no route answered, and SIGTERM had no effect.

**Cause.** Each call wrote the log on a runtime thread, under a mutex.

**Fix.** A thread of its own writes the log. A call waits 2 s for its line, and `/ready` fails while a write takes longer.

**Test:** `blocked_call_log_stops_only_submissions`.
