#!/usr/bin/python3
"""`tappet recover` founds groups that can never elect a leader, if both survivors doubt their disks, and nothing then brings them back.

Three of five nodes are lost. The two surviving directories are copied to other disks and started, and one new node joins, as
docs/recovery.md asks. `recover --accept-loss` accepts the plan, and founds every group on those three voters. Two of them are
copies, which count for nothing until a leader has caught them up, so no group ever has a majority. The command waits for 30 minutes.
Run again, even with two more new nodes, it says that a majority still answers and does nothing. `vouch --force` is refused.
Had two more nodes been started before the first run, it would have worked. Survivors on old disks hang it too, until a forced vouch.

This breaks a promise (recover rebuilds the groups from the newest surviving log, and may be run again). A prompt refusal that leaves a
way forward passes. With CONTROL=1, the survivors are started on their own directories.
"""
from operator_kit import *

nodes = new_cluster(range(1, 6))
survivors = nodes[3:]
sold = write(nodes[0].plain, seats(1000))
time.sleep(1)
kill(*nodes)
for n in survivors:
    if not CONTROL:
        n.dir = shutil.copytree(n.dir, n.dir + "-copy")
    n.start()
join(6, *survivors)
until(lambda: "joins the cluster" in tappet("recover", survivors[0].url())[1], 10)

status, said = tappet("recover", "--accept-loss", survivors[0].url(), timeout=25)
print(f"the first run gives {status}:", said.splitlines()[-1])
faults = ["recover did not end in 25 s"] * (status == 124)
if status != 0:
    join(7, *survivors), join(8, *survivors)
    time.sleep(3)
    status, said = tappet("recover", "--accept-loss", survivors[0].url(), timeout=15)
    print(f"with two more nodes, the second gives {status}:", said.splitlines()[-1])
    print(tappet("node", "vouch", "--force", survivors[0].url())[1])
if not until(lambda: tappet("status", survivors[0].addr)[0] == 0, 10):
    faults.append("the groups stay stopped, and neither another run nor a vouch helps")
elif missing(survivors[0].plain, sold):
    faults.append("sales are missing")
finish(faults)
