# B1786: a write behind a stalled `WATCH` or pop ran twice

**How it showed.** A model that tested [the rule on copies](../forwarder-patience.md) stalled a cluster for 4 s. A client resent `WATCH`, `MULTI`, `INCR`, `EXEC` without closing its connection, and both copies ran. So did `BLPOP` with `INCR`.

**Cause.** Such a request runs alone, so the write had not been taken, and had no mark. A blocking command also never counted as stalled.

**Fix.** A request that holds up the input behind it is marked in its place. A blocking command stalls once its own timeout is well past.

**Test.** `forward.TestAWriteThatIsHeldUpByAStalledRequestIsNotRunAgain`.

**Cost.** After a stall, an equal pipeline that begins with such a request can be refused needlessly.
