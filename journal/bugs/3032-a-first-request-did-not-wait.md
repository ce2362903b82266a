# B3032. A login's first request did not wait out an outage

**Found by:** a model that tested the forwarder.

**How it showed.** All nodes were down when a proxy forwarded a login's first request. That got `CLUSTERDOWN` after 10 s, even in a numbered database.

**Cause.** A forwarder makes a client of the cluster for each login, on its first request. It failed the request when that one attempt gave up, and never asked about its patience.

**Fix.** It tries again for as long as the sender stays patient, unless the cluster has denied the login.

**Cost.** None.

**Test.** `forward.TestALoginsFirstRequestWaitsOutAnOutage`.
