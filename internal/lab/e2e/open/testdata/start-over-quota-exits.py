#!/usr/bin/python3
"""A node reboots while its volume is over its quota. It must wait for room, as it does on a full disk, but it exits.
The control lifts the quota before the start. This needs Debian's btrfs-progs."""
import errno
from lab import *

volume = f"{TMP}/volume"
sh(f"set -e; truncate -s 600M {volume}.img; mkfs.btrfs -q {volume}.img; mkdir {volume}; mount -o loop {volume}.img {volume}")
atexit.register(run, "umount", "--lazy", volume)
sh(f"btrfs quota enable {volume}; btrfs quota rescan -W {volume}; btrfs subvolume create {volume}/ours")

join = "--join", "10.77.0.1:9001,10.77.0.2:9001"
nodes = found([Node(1, *join), Node(2, *join), Node(3, *join, dir=f"{volume}/ours/n3")])
node = nodes[2]
ask(nodes[0].plain, "SET", "seat", "sold") == "OK" or give_up("the first write failed")

node.stop(signal.SIGTERM)
node.forget_boot()
sh(f"sync -f {volume}; btrfs qgroup limit 64K {volume}/ours; sync -f {volume}")
try:
    open(f"{volume}/ours/other", "wb", buffering=0).write(bytes(1 << 20))
    give_up("the quota does not hold")
except OSError as e:
    e.errno == errno.EDQUOT or give_up(e)

lift = lambda: sh(f"btrfs qgroup limit none 0/256 {volume}")
if CONTROL:
    lift()
node.start()
time.sleep(3)
lift()
if until(lambda: node.ready() or not node.alive(), 20) and node.alive():
    finish([])
finish([f"the node did not go on once there was room; its exit status is {node.p.poll()}, and it said: {node.log().splitlines()[-1]}"])
