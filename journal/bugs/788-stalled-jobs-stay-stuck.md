# B788: If BullMQ's workers die with 700 jobs in hand, those never run (`user-stalled-jobs-stay-stuck.py`)

A model that tested the product as a new user found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "crash or hang", and it takes no fault.

BullMQ's own scripts pass the limits at every try. Stalled jobs never run, or every good job is recorded as failed.

Stuck jobs; an ordinary fault.

Of 1,000 stalled jobs none ran, in 4 of 4 runs, one of them for 200 s with the default timers. The control of 300 passed. In single trials 500 passed and 700 failed. Valkey ran 3,000.

The check for stalled jobs is one script, which passes the limit on work every time (internal/core/command/work.go:89). By reading, it does so this early because each `LREM` pays for probes past the items that the script has already removed (internal/core/kv/walk.go:95). I would step over short hidden runs without a search.

## State

It is open, and no fix has been tried yet. `open.TestStalledJobsStayStuck` shows it, and is marked as expected to fail.
