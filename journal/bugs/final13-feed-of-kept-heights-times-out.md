# A feed of kept heights waited for a discarded height

**Found** by a model-made test of [the fix for statements](last12-statement-of-kept-heights-fails.md), at 6dae065. After a restart, a plain `feed` ran into its timeout, and did not name the restart.

**Cause.** Each of its pages needs a certificate of the client's verified height, which the restart had discarded.

**Fix.** Only statements and searches continue. A plain feed exits with 1 and names the restart, as before that fix.

**Test:** none in the project.
