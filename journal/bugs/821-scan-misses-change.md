# B821: A node's `SCAN` misses one change of its slots in about 500,000, and then ends early with no error

A model that tested earlier testers' leads found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "wrong answer", and it takes a rare event.

A node's `SCAN` misses one change of its slots in about 500,000, and then ends early with no error.



## State

It is open, and no fix has been tried yet. `open.TestScanMissesChange` shows it, and is marked as expected to fail.
