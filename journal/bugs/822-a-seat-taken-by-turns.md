# B822: The controller looped for ever while a zone was down

A model that tested a cluster that changes shape found this. Five nodes in three zones grew to eight, one zone failed, and the operator removed one of its nodes.
The leader of group 0 then spun on one core. No node could join or be repaired, even with all nodes back, and `tappet status` exited 0.

## Cause

`Map.finish` takes the layout's suggestions until there are none. Two functions choose a node for a seat. `suggest` did not count a member's own seat against it, but `seating.best` did.
When every candidate had an objection, a member and a former member therefore took the seat by turns.

## Fix

`layout.burden` now ranks nodes for both. `finish` also stops after 100 rounds, so another flaw of this kind would spoil a forecast and not stop the cluster.
To see that the bound hides nothing, the tests of `placement` and `controller` were run once with a panic after 13 rounds, and they passed.

No signal says yet that the controller has stopped, should it stop for some other reason.

## Test

`controller.TestEveryStepEndsAndTheMapSettlesOnceTheNodesAreBack` drives the controller through 300 seeds of joins, deaths, removals, splits and outages of zones, with moves unfinished.
Without the fix, a step of seed 18 never ends. The tester's script passes.

## Cost

None was seen. A substitute that holds one replica more than another node now keeps its seat.
