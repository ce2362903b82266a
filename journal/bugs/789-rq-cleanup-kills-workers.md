# B789: RQ's own cleaning passes the limit on work from 25 jobs a second, and ends its workers

A model that tested stock libraries found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "crash or hang", and it takes no fault.

RQ's own cleaning passes the limit on work from 25 jobs a second, and ends its workers.



## State

It is open, and no fix has been tried yet. `open.TestRqCleanupKillsWorkers` shows it, and is marked as expected to fail.
