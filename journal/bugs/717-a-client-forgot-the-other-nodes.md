# B717: a Go client with one address forgot the other nodes

**How it showed.** A model that tested clients let one node come to lead every group, and then killed it.

**Cause.** The client looked for standbys only while it knew of fewer than three leaders, and only once a minute.

**Fix.** It always keeps up to nine.

**Test.** `dispatch.TestAClientAsksForTheOtherNodesThoughItKnowsManyLeaders`.

**Cost.** Each client sends `CLUSTER NODES` once a minute.
