# B1820: a planned restart of a node lost the jobs of busy workers at its plain address

**How it showed.** A model that tested the forwarder restarted a node with two workers of RQ at its plain address, and each lost the job that it had just taken.
We then gave two workers a backlog of 600 short jobs, and restarted their server once in each of three runs.

| Server | Jobs that never ran | Workers that exited |
|---|---|---|
| Before the fix | 2, 2, 2 | 0, 0, 0 |
| Release 1.1.0 | 1, 0, 0 | 2, 2, 1 |
| Valkey 9.1, which synced every write | 0, 0, 2 | 1, 2, 2 |
| After the fix | 0, 0, 0 | 0, 0, 0 |

**Cause.** RQ pops a job, and then needs its server again to start it. The plain address handed out jobs until the moment it stopped. The fix for [B1720](1720-a-restart-of-the-proxy-ended-a-busy-worker.md) had been given only to the proxy.

**Fix.** A node's plain address stops as a proxy does: it holds back new pops, and serves all else until a second after the last job was taken. The node's cluster address stays open until the plain one has finished.

**Test.** `queues.TestABusyWorkerAtAPlainAddressOutlastsARestartOfItsNode`.

**Cost.** Such a node takes up to 3 s longer to stop. In those runs it took 1.4 s, where it had taken 0.6 s.

**What is left.** [B3027](3027-a-drain-went-by-a-timer.md) has replaced the timer. A job that outlasts the drain, and ends while its address is down, still ends its worker, as it does when Redis restarts.
