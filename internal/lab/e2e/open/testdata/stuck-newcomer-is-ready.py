#!/usr/bin/python3
"""A node joins with a disk that has no room. The groups that move onto it can never count on it, but its /readyz stays 200.
The control's disk has room."""
from lab import *

nodes = cluster(3)
volume = f"{TMP}/volume"
sh(f"set -e; truncate -s {400 if CONTROL else 2}M {volume}.img; mkfs.ext4 -q -m 0 {volume}.img; mkdir {volume}; mount -o loop {volume}.img {volume}")
atexit.register(run, "umount", "--lazy", volume)
new = Node(4, "--join", nodes[0].peer, dir=f"{volume}/n4")


def status():
    return tappet("status", nodes[0].url())[1]


time.sleep(4)
if until(lambda: time.sleep(1) or "yet to finish moving" not in status(), 25):
    finish([], "the newcomer became a voter of all its groups")
waits = re.search(r"n4 waits.*", status()) or give_up("the newcomer is not waiting")
readiness = new.http("/readyz")
finish([f"/readyz says {readiness} after half a minute of: {waits[0]}"] * (readiness[0] == 200))
