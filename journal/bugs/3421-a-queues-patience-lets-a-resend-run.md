# B3421: the patience for job queues lets a resend run twice

This bug is open. We kept that fix. Without it, the same stall ends stock workers and loses their jobs, while this needs a client that gives up without closing its connection.

**How it shows.** A model that tried to break the fixes for job queues paused two nodes of three for 2 s. A client that resent after 1.2 s on a new connection, and left the first open, ran 8 writes of 8 twice. Release 1.2.0 had given it an error first.

**Cause.** Since the fix of B3029, no error comes at 0.8 s in a numbered database. Nothing is marked before 2.7 s, and the address vouches that the first client still waits.

**Why there is no small fix.** To mark such a volley after 0.85 s would stop the copy. But it would also refuse other workers' equal writes in each short stall, which job queues take as fatal. The cure of [B3420](3420-a-paused-node-loses-sidekiqs-jobs.md) spares only an `SADD`, and only at the leader. This was not built.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
