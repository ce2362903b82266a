# B1026: a blocked pop lost its item in a short network fault

**How it showed.** A model that tested the forwarder kept the nodes' replies from a proxy for 3.5 s. Every worker in `BLPOP q 1` got `UNCERTAIN`, and its item was gone. So did workers in `BLPOP q 0` at a node that was cut off for 8 s. Release 1.0 delivered them all.

**Cause.** The fixes of B720 and B716 left a pop that was in doubt 1.7 s to fetch its reply. But a leader that cannot be heard goes on giving items to the pops that it has.

**Fix.** If a node stops answering pings during a pop's try, the pop has until 25 s after its timeout, or until its client leaves. If the node still answers, or closes the connection, as in B720, the pop keeps its client's usual patience, like any write in doubt.
A recalled pop that is in doubt has up to 25 s, within the time that it had anyway.

**A wrong guess.** The first fix went by whether the try itself had been answered. A node that has lost its majority can hold a try past its deadline too, so B720's script failed again.

**Later.** [B1181](1181-a-dying-leader-loses-a-popped-item.md) replaced this rule with one for every pop in doubt.

**Tests.** `forward.TestAPopThatTimesOutInASilenceGetsWhatItTook` and `TestAPopThatIsRecalledInASilenceGetsWhatItTook`.

**Cost.** In a lasting silence, a waiting pop's error comes 25 s after its timeout, and not 1.7 s. Nothing tells that from a silence that will end, so the choice was between a late error and lost items. A worker at a node that stays cut off is sent away after up to 30 s, and not 6.
