# B1020: Sidekiq lost a scheduled job in each stall

**Who found it.** A model that tested the proxy.

**How it showed.** In six stalls of 2.2 s, Sidekiq 6 lost three or four jobs that were due.

**Cause.** Only its `BRPOP` had the long patience. Its poller takes each job out of a sorted set with a script, which got `UNCERTAIN` after 1.7 s and then committed.

**Fix.** A nameless connection in a numbered database gets the long patience once it has taken, queued or put aside a job as Sidekiq does (`movesSidekiqJob`).
To give it to every nameless script would let go-redis 8, which spells alike, resend its writes on a pooled connection. A limit just under Sidekiq's own 5 s would refuse the push that follows the pop, and so lose the job there.

**Test.** `forward.TestEachClientIsGivenAsLongAsSuitsIt`.

**Cost.** Another program that uses the same commands on the same keys waits as long. Keys with a namespace before them are not recognised. A stall beyond Sidekiq's own timeout loses the job, as on Redis.
