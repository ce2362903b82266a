# B711: the proxy's errors harmed job queues that would have waited

**How it showed.** In outages of 3 s, two models saw Celery queue tasks twice and lose its worker, and BullMQ record good jobs as failed.

**Cause.** The forwarder answered every client with an error after 1.7 s. These libraries have no timeout, and handle no error reply.

**Fix.** They are given 25 s, also at a node that is cut off. See [the decision](../forwarder-patience.md). A longer outage still gives them errors.

**Test.** `forward.TestEachClientIsGivenAsLongAsSuitsIt`.

**Cost.** Such a client learns of an outage later. If it has been given a timeout and resends, it can now run a write twice, as on Redis.
