# B1785: a large write ran twice after a pause of the proxy

**How it showed.** A model that tested [the rule on copies](../forwarder-patience.md) paused a proxy for 1.4 s. An `RPUSH` of 70 kB that was resent after 1 s ran twice.

**Cause.** Only a connection's first read after a pause counted as old, and this write took two. The end of its connection was also stuck behind its unsent bytes.

**Fix.** Input counts as old until it pauses. If there is 16 KiB of it, its writes are marked as they are taken.

**Test.** `forward.TestALargeWriteThatIsResentWhileItsForwarderStandsStillRunsOnce`.

**Cost.** After a forwarder has stood still for 0.85 s, one of two equal large writes gets a needless `UNCERTAIN`.
