# B3087: a script's random draws were skewed

**How it showed.** A model that compared scripts with Valkey found it. A fair choice of two declared keys went 75 to 25, and a branch of one in ten was taken once in a hundred.

**Cause.** A run that comes to a key of another group is thrown away, and the next run drew anew. So a draw that needed a loan had to win twice.
The same went for `SPOP` and its kin, for a trial that was thrown away because it came to a write, and for a script with no keys, which first runs at its address.

**Fix.** A batch gets one seed at its first draw, and keeps it for all its runs. Each of its commands draws a series of its own, so the parts of a joined pipeline draw the same when they run apart. `math.random` is seeded from that series.
The seed comes from the leader's time, as that of `SPOP` always did, so the engine no longer has a source of chance that a simulation cannot replay.

Where a seed cannot be passed on, no draw counts. A trial that has drawn does not stand. Nor does the run of a script with no keys at its address, which then only finds a slot.
To send the seed with the batch would have needed a new form between forwarders and nodes, and could not have followed a `MOVED` through a client.

**Cost.** A script that calls `math.random` without a seed of its own gains nothing from trials, and needs a leader even if it uses no key.
If it declares no keys, and a draw decides its first key, it may run in another slot and borrow that key, within the limit on loans. Neither cost was measured.

**What is left.** A request that is refused and sent again, as in a failover, is a new batch and draws anew.

**Tests.** `group.TestADrawThatNeedsALoanHasFairOdds` and `front.TestAScriptWithNoKeysHasFairOdds`.
