#!/usr/bin/python3
"""`tappet recover` says that the groups serve again, but leaves them closed for good, if its survivor had died during a restore.

A new cluster has ten nodes in two cells. One node dies during the restore, which finishes without it, and a new backup is taken.
Then the rest of that node's cell is lost, and the node comes back. `recover --accept-loss --backup` goes on from its logs, in which the
groups are still closed, and exits 0. Their slots answer LOADING. `restore` says that it has finished, `recover` that there is nothing
to recover, and backup and salvage refuse the whole cluster.

A refusal passes. With CONTROL=1, the node dies just after the restore.
"""
from operator_kit import *

old = new_cluster([20], groups=40)[0]
sold = write(old.plain, {k: "sold" * 100 for k in seats(20000)})
tappet("backup", old.url(), f"{TMP}/backup")[0] == 0 or give_up("the backup failed")
kill(old)

nodes = new_cluster(range(1, 11))
status = overview(nodes[0])
kept = [n for n in nodes if any(m["name"] == n.name and m["id"] in status["groups"][1]["members"] for m in status["nodes"])]
survivor, *lost = [n for n in nodes if n not in kept]
restore = spawn(TAPPET, "restore", kept[0].url(), f"{TMP}/backup", stderr=subprocess.PIPE)
any(line.startswith(b"restored 4 ") for line in restore.stderr) or give_up("the restore did not begin")
if CONTROL:
    restore.wait()
    time.sleep(1)
kill(survivor)
restore.wait() == 0 and tappet("backup", kept[0].url(), f"{TMP}/newer")[0] == 0 or give_up("the restore or the backup failed")

kill(*lost)
survivor.start()
flags = "--accept-loss", "--backup", f"{TMP}/newer"
status, said = recover(kept[0], *flags)
print("recover says:", said.splitlines()[-1])
if status != 0:
    give_up("the recovery failed") if CONTROL else finish([], "recover refused")
print("restore says:", tappet("restore", kept[0].url(), f"{TMP}/backup")[1].splitlines()[-1])
print("recover says:", tappet("recover", kept[0].url(), *flags)[1].splitlines()[-1])
print("backup --partial says:", tappet("backup", "--partial", kept[0].url(), f"{TMP}/third")[1].splitlines()[-1])
settled(kept[0], 10)
closed = [r for r in (ask(kept[0].addr, "GET", k) for k in seats(200)) if str(r).startswith("LOADING")]
finish([f"recover reported success, and {len(closed)} of 200 reads get LOADING, which no command ends"] if closed else [])
