# One owner for a connection's end

**The problem.** Six functions decided what became of a connection's work, each from its own flags. A model that reviewed the design named five earlier bugs of that family, and a tester then showed six more:
[B3014](bugs/3014-a-stop-handed-over-a-job-and-hung-up.md), [B3018](bugs/3018-a-pipelined-pop-was-not-given-back.md), [B3020](bugs/3020-a-subscribers-pop-was-not-given-back.md), [B3021](bugs/3021-a-stop-dropped-replies.md), [B3022](bugs/3022-a-stop-repeated-a-pipeline.md) and [B3027](bugs/3027-a-drain-went-by-a-timer.md). Their pages have the options that were weighed.

**The decision.** Every end goes through `conn.end`, with its cause. Its file also keeps the two facts that the bugs had lacked: whether the client is gone, and whether its pipeline has written. [The specification](../spec/ends.md) has the rules.
The drain has a file of its own, and no longer parks pops among the calls that may be copies.

**What we did not do.** The simulator still has its own stand-in for this code, which reads sockets. So these rules are tested on real sockets, in package `forward`, with a scripted leader.

We also thought of writing a pop's reply to a connection that has ended, and giving the item back if a reset comes before the acknowledgement. That would need no limit of 150 ms. But a load balancer acknowledges for a client that has gone, and a client that has read the reply may close before its kernel acknowledges it. The item would then have two owners.
