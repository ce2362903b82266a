# B1080: a starting node gave job queues `CLUSTERDOWN`

**How it showed.** A model that tested the proxy left this as a lead. A worker that reconnected to the plain address of a node that was reading its disk got the error at once, with the harm of [B711](711-errors-harmed-job-queues.md).

**Cause.** A command that came before the node knew its cluster was turned away before anything looked at its client's patience.

**Fix.** A job queue's command waits for the start, for the 25 s that it would get at any node that cannot serve. The cluster that its password names is checked after that.
It is dropped if its client leaves meanwhile. To leave the port closed until then would have been simpler, but health checks and other clients are promised a prompt error.

**Test.** Those in `internal/forward/starting_test.go`.
On real processes, all of 16 commands that met a restart were refused, and now all are served.

**Cost.** At a node that belongs to no cluster, such a client is told so only after 25 s.
