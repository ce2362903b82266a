# B786: Work on expired keys is not counted

A model that tested queues and feeds found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "crash or hang", and it takes no fault.

Work on expired keys is not counted. A write to a crowd of expired holds under a feed, or `RANDOMKEY`, stalls a node for seconds.



## State

It is open, and no fix has been tried yet. `open.TestOwedCrowdStalls` shows it, and is marked as expected to fail.
