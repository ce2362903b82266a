# B3626: after a cut of 22 s, a patient client hung for ever

**Who found it.** Two models, which tested the clients and the cluster's limits. The second numbered it B3604. Our fix of B3013 caused it, and that of B3593 covered only subscribers and blocking commands.

**Cause.** To the kernel, a connection that is owed a reply which does not exist yet is idle. Its short probes ended it during the cut, and a client with no timeout never learnt of that.

**Fix.** A connection whose oldest request has waited for about a second gets the patient probes too. To give them to every patient request would have brought B3013 back for all job queues. The first tester's script now passes.

**What is left.** Those probes last for two to four minutes. After a longer cut between a client and its forwarder, only the client's own timeout or keepalive ends its wait, as with 1.2.0.

**Test.** `front.TestAConnectionThatIsLongOwedAReplyIsProbedPatiently`.
