#!/usr/bin/python3
"""`tappet recover --backup` silently goes on from a log that is older than the backup which it was given.

One node of three dies. The other two sell 1,000 seats, are backed up, and are lost. The operator starts the first node again, and runs
`recover --accept-loss --backup`. The command verifies the backup, never mentions it in its plan, and goes on from the old logs.
The plan says that what "only the lost nodes had" is lost, but every sale in the backup is gone too.

This breaks a promise, and the account of the loss in docs/recovery.md, although it keeps to the letter of a promise.
A refusal passes, and so does a plan that speaks of the backup. With CONTROL=1, the first node dies after the backup.
"""
from operator_kit import *

*lost, survivor = new_cluster(range(1, 4))
write(survivor.plain, seats(100, "early"))
CONTROL or kill(survivor)
sold = write(lost[0].plain, seats(1000))
tappet("backup", lost[0].url(), f"{TMP}/nightly")[0] == 0 or give_up("the backup failed")
time.sleep(1)
kill(*lost, *[survivor] * CONTROL)

survivor.start()
join(4, survivor), join(5, survivor)
status, said = recover(survivor, "--accept-loss", "--backup", f"{TMP}/nightly")
print(brief(said, 10))
if status != 0:
    give_up("the recovery failed") if CONTROL else finish([], "recover refused")
settled(survivor) or give_up("the cluster did not settle")
gone = missing(survivor.plain, sold)
finish([f"{len(gone)} sales that the given backup holds are gone, and the plan never mentioned it"] if gone and "backup" not in said else [])
