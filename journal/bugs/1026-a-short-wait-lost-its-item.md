# B1026: a blocked pop lost its item in a short network fault

**How it showed.** A model that tested the forwarder kept the nodes' replies from a proxy for 3.5 s. Every worker in `BLPOP q 1` got `UNCERTAIN`, and its item was gone. So did workers in `BLPOP q 0` at a node that was cut off for 8 s. Release 1.0 delivered them all.

**Cause.** The fixes of B720 and B716 left a pop that was in doubt 1.7 s to fetch its reply. But a leader that cannot be heard goes on giving items to the pops that it has.

**Fix.** A pop whose attempt was given up with no word from its node has until 7 s after its timeout. That includes its first attempt. If the node answered or closed the connection, as in B720, the pop keeps its client's usual patience, like any write in doubt.
A recalled pop that is in doubt has up to 25 s, within the time that it had anyway.

**What is left.** A silence that lasts for over 7 s after the pop's timeout still loses the item, with `UNCERTAIN`. Release 1.0 went on for 10 s, which is when go-redis gives up, and did so after a broken connection too.
To go on for the token's whole life would save more items, but would answer after that client's timeout, which B720's test forbids.

**Tests.** `forward.TestAPopThatTimesOutInASilenceGetsWhatItTook` and `TestAPopThatIsRecalledInASilenceGetsWhatItTook`. `TestAPopThatTimesOutInALongSilenceGetsWhatItTook` shows what is left, and is marked as expected to fail.

**Cost.** In a lasting silence, a pop's error comes 7 s after its timeout, and not 1.7 s. A worker at a node that stays cut off is sent away after about 30 s, and not 6.
