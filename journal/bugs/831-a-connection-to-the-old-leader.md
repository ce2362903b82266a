# B831: One frozen node during a split left slots unserved for 6 s

A model that tested a cluster that changes shape found this. The taker's leader was paused while the giver's Pause waited for a borrowed key. Every group had a new leader within a second, but the slots were served only after 6 s.

## Cause and fix

The mover reused its connection even if that led to a node that no longer led the taker. It then waited 5 s for the frozen node. It now notes where the connection leads, and dials again when the leader differs.

## Test

`cluster.TestAStepIsNotSentOnAConnectionToAnotherNode` fails if the connection is reused. The tester's script passes, but it also passed once on 0d1a02ad, so that shows little.

## Cost

None.
