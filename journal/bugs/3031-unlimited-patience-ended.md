# B3031. Unlimited patience ended after 25 s in a minority

**Found by:** a model that tested the forwarder.

**How it showed.** Two of three nodes were down for 32 s. At the third, a write with unlimited patience got `CLUSTERDOWN` after 25 s, and RQ recorded a job that had succeeded as failed.

**Cause.** Unlimited patience is 25 s that is given again and again. A node in trouble did not give it again, on the guess that the client had a better place to go. A job queue takes the error as fatal instead.

**Fix.** It is given again for as long as the client stays. The same mistake was in the wait to be taken: a command that had no room for 25 s was overdue, whatever its patience. That time no longer counts, and neither does a time for which the node stood still.

**Cost.** A client with unlimited patience and no timeout stays at a node that never rejoins, until that is stopped. Blocked pops are still sent away from such a node.

**Test.** `forward.TestUnlimitedPatienceOutlastsALongTimeInAMinority`.
