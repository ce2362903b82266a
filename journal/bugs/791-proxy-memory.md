# B791: Slow readers make a proxy hold 2 GB, and a node's two addresses together pass its bound

A model that tested the guards and limits found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "other promise", and it takes no fault.

Slow readers make a proxy hold 2 GB, and a node's two addresses together pass its bound.



## State

It is open, and no fix has been tried yet. `open.TestProxyMemory` shows it, and is marked as expected to fail.
