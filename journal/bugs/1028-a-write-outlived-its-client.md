# B1028: a node went on sending a write whose client had left

**How it showed.** A model that tested the forwarder put redis-py with a timeout of 3 s behind a load balancer, and cut a node off for 4 s. One `INCR` ran twice.

**Cause.** The long patience of B711 lasted for 25 s even after the client had closed its connection and resent the write elsewhere.

**Fix.** The long patience lasts only while the connection is being served. Once that is ending, for whatever reason, a request ends as soon as it has had the usual patience. That rule is `IsAbandoned`, and it cures B1029 too.

**What is left.** If the first copy has reached a leader, or is still in the network, a resend at another address runs as well. Only the usual patience for every client would prevent that, and B711 would then harm job queues that have their default settings.

**Test.** `forward.TestALateWriteIsDroppedOnceItsClientHasLeft`. `TestAWriteThatIsResentAtAnotherAddressRunsOnce` shows what is left, and is marked as expected to fail.

**Cost.** A client that half-closes its connection no longer waits out an outage.
