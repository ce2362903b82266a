# B713: Each forwarded wait takes a file that nobody counts

A model that tested queues and feeds found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "crash or hang", and it takes no fault.

Each forwarded wait takes a file that nobody counts. 4,400 workers left a node unable to accept or to write its log.



## State

It is open, and no fix has been tried yet. `open.TestWaitersUseUpFiles` shows it, and is marked as expected to fail.
