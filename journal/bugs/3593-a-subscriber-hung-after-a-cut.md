# B3593: a subscriber or a waiting worker hung after a cut

**How it showed.** A model that tried to break the fix of [B3013](3013-a-healed-node-refuses-clients.md) cut clients off from their node for 26 s. After the heal, two subscribers and a worker in `BLPOP jobs 0` got neither a message nor a close. Release 1.2.0 served them.

**Cause.** That fix has the kernel end an idle connection after 8 to 22 s of unanswered probes, and its one reset is lost in the cut. An ordinary client finds out with its next request, but these send none.

**Fix.** A connection that subscribes or waits gets 127 probes, which take 130 s or more. Release 1.2.0 gave every connection 150 s, so a longer cut needs a client with probes of its own, as it did then.

**Cost.** Such connections still count against the limit for that long after their clients have gone.

**Test.** `front.TestASubscriberOutlastsACutThatEndsAnIdleConnection` fails without the fix. Only the tester's script has a waiting worker, and it passed in one run.
