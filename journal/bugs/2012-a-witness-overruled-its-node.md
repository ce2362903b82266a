# B2012: a long pipeline ran twice, because a witness vouched for a client that had gone

Releases 1.0 and 1.1 have no warnings, so they run such a copy in any case.

**How it showed.** In one of 2,000 seeds of the forwarders, a pipeline stalled with unread input at one node, and its copy ran at another.

**Cause.** The first node warned that the end of the connection might be hidden. But its witness, which knew only that the node was running, warned of the same volley as one whose client had stayed, and the word of either was enough.

**Fix.** A warning that has unread input is judged by itself.

**Cost.** If such a node's warnings stop while it runs, an equal write can get one more needless `UNCERTAIN`.

The witnesses have since [been removed](2010-no-witness-speaks-in-time.md), and this bug's test with them.
