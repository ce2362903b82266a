#!/usr/bin/python3
"""`tappet restore` closes the empty groups of a cluster that has keys, for good, if `tappet recover --backup` was interrupted.

Ten nodes make two cells, and hold a few trains, so that some groups are empty. One cell is lost, and `recover --backup` is interrupted
while it fills that cell's groups. `tappet status` now says: "If 'tappet restore' has stopped, run it again." The operator does so, with
the same backup. The restore takes the closed groups for its own, so it skips its check for keys, and closes group 1 before it fails.
Running `recover` again finishes the refill, but nothing opens group 1. Its slots answer LOADING, and backup and salvage both refuse the
whole cluster.

This breaks a promise (a restore changes nothing if the cluster has any key). With CONTROL=1, the restore is run after the refill has finished.
"""
from operator_kit import *

nodes = new_cluster(range(1, 11))
status = overview(nodes[0])
ids = {n["name"]: n["id"] for n in status["nodes"]}
kept = [n for n in nodes if ids[n.name] in status["groups"][1]["members"]]
lost = [n for n in nodes if n not in kept]
trains = [t for t in (f"{{train:{i}}}" for i in range(100)) if group_of(status, t)["id"] > 8][:16]
sold = write(kept[0].plain, {f"{t}:seat:{i}": "sold" * 200 for t in trains for i in range(2000)})
tappet("backup", kept[0].url(), f"{TMP}/backup")[0] == 0 or give_up("the backup failed")
kill(*lost)
flags = "--accept-loss", "--backup", f"{TMP}/backup"
until(lambda: "given up" in tappet("recover", kept[0].url(), *flags[1:])[1], 20) or give_up("there was no plan")

run_1 = spawn(TAPPET, "recover", kept[0].url(), *flags, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
any(line.startswith(b"restored") for line in run_1.stderr) or give_up("the refill did not begin")
run_1.kill()
time.sleep(2)
print("status says:", *[l for l in tappet("status", kept[0].addr)[1].splitlines() if "closed" in l])

if not CONTROL:
    print("restore says:", tappet("restore", kept[0].url(), f"{TMP}/backup")[1].splitlines()[-1])
print("recover says:", recover(kept[0], *flags)[1].splitlines()[-1])
print("restore says:", tappet("restore", kept[0].url(), f"{TMP}/backup")[1].splitlines()[-1])

faults = []
key = next(k for k in seats(1000) if group_of(status, k)["id"] == 1)
if (reply := insist(kept[0].plain, "SET", key, "sold", seconds=5)) != "OK":
    faults.append(f"a write to group 1, which was never lost, gets {reply}")
exit_status, said = tappet("backup", kept[0].url(), f"{TMP}/second")
if exit_status != 0:
    faults.append("no backup can be taken")
    kill(*kept)
    print("salvage says:", tappet("salvage", "--accept-loss", *[n.dir for n in kept], f"{TMP}/salvaged")[1].splitlines()[-1])
finish(faults)
