# B3420: a pause of one node makes Sidekiq lose jobs at another

This bug is open. No fix has been tried.

**How it shows.** A model that tried to break the fixes for job queues paused a node for 1.3 s, three times. Sidekiq lost over 20 of 300 scheduled jobs at a healthy node. Release 1.2.0 loses none.

**Cause.** Every push is `SADD queues default` and an `LPUSH`. A batch is put off if any of its writes is contested, and the paused node has that `SADD` open and cannot vouch.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
