# B836: `torture --forwarded --watching` sent no `WATCH`, and passed

**How it showed.** Found by a model that tested the checker, bench and torture. The nodes' metrics showed no command that watches.

**Cause.** The router chose to watch, and then passed the call to the forwarders without that choice.

**Fix.** The router first picks the way, and each way has a `load.Transactor`. That of a forwarder sends `WATCH`, `MGET`, `MULTI` and `EXEC` on a connection of its own. A run fails if it was to watch and no such write took effect. Refusing the two flags together would have left that path untested.

**Test.** `loads.TestBookingsByWatchThroughForwarders`.

**Cost.** None.
