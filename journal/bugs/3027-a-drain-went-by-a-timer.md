# B3027: a planned restart ended a worker whose job began late in the drain

**Who found it.** A model that tested the proxy and the plain addresses.

**How it showed.** Eight workers of RQ ran jobs of 1 s at a node that was restarted. Some exited, and their jobs stayed "started".

**Cause.** Pops that were already waiting got jobs until the drain's last moment. The drain also gave each job one second, whether or not its worker had finished.

**Fix.** No job is handed out once the drain has begun. The drain lasts until each connection that took a job has asked for the next or has closed, and at most 5 s.
It still lasts for 1 s after the last job, since Celery and Sidekiq do a job's work on other connections.

**Options.** To count jobs for each client instead would suit pools, but an idle worker's next pop would then pass for a busy one's return. To answer a recalled pop with a null would be a wrong answer if the list has items.

**Cost.** A stop can take up to 5 s longer, where it took up to 2 s longer, if a connection has just taken an item and does not ask again. The port is open meanwhile.

**What is left.** A job that outlasts the drain, and ends while nothing listens, still ends its worker, as when Redis restarts.

**Test.** `forward.TestADrainLastsUntilItsWorkerAsksForTheNextJob` and `TestAWorkerThatWaitsGetsNoJobDuringADrain`. Both failed before the fix, and the tester's script now passes.
