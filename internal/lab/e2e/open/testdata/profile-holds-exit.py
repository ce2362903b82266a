#!/usr/bin/python3
"""An operator is taking a CPU profile of the usual 30 s, and the node's directory is moved meanwhile.

The node closes its ports, but neither exits nor says why until the profile has ended. It keeps the directory's lock so long, too.
This breaks a promise: if --dir is moved, the node exits within 1 s. The script allows 5 s. With CONTROL=1 no profile is taken.
"""
from lab import *

node = cluster(3)[2]
if not CONTROL:
    profile = socket.create_connection((node.host, 8001))
    profile.sendall(b"GET /debug/pprof/profile?seconds=30 HTTP/1.1\r\nHost: node\r\n\r\n")
time.sleep(0.5)
os.rename(node.dir, node.dir + ".moved")
began = time.time()
until(lambda: not node.alive(), 40)
took = time.time() - began
finish([f"the node ran for {took:.0f} s after its directory was moved"] * (took > 5), f"the node exited after {took:.1f} s")
