# B1003: a paused node set the time back

A model that tested the core found this. A node was paused for 10 s and cut off before it woke. `TIME` at the proxy was then 10 s behind for a third of the time, and two buyers each got a hold by `NX EXAT`. Every clock was right.

## The cause

The fix of [B819](819-one-clock-dates-streams.md) caused it. A node dated a peer's clock by when it read the frame, and carried that forward while the peer was silent.
The last frames had lain in the socket through the pause, so both peers seemed slow, and outvoted the node's own clock. The proxy believed whichever node answered.

## The fix

A frame shows only that its sender's clock lies between the time in it and that time plus its round trip. The node keeps what it believed if that is in this range, and otherwise takes the nearer end (`peerClock.hear`).

`engine.TestALateFrameDoesNotSetAPeersClockBack` fails without the fix, and the tester's script passes with it.

## The cost

A clock that is set back is not noticed while its node cannot hear this one.
