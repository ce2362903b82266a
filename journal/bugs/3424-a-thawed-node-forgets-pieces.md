# B3424: a node that pauses within a pipeline runs its start again

This bug is open. No fix has been tried.

**How it shows.** A model that tried to break the fixes for job queues paused a node for 2.2 s after it had answered three pieces of a pipeline. The resend at the same node ran 12 writes of 12 twice, as on 1.2.0.

**Cause.** By reading, the loop sees the connection's end before it reads the last pieces, finds nothing owed, and leaves no marks.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
