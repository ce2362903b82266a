"""Puts a node's host behind a slow wire. The kernel here has no netem."""
from archive_kit import *
import queue
def far(nodes, one_way):
    """These nodes stay near each other, and near the script. The others are that far away."""
    sh("ip link add lab2 type bridge; ip link set lab2 up")
    for i in hosts - {n.i for n in nodes}: sh(f"ip link set v{i} master lab2")
    for end, bridge in ("a", "lab"), ("b", "lab2"): sh(f"set -e; ip link add w{end} type veth peer name x{end}; ip link set w{end} master {bridge} up; ip link set x{end} arp off up; sysctl -qw net.ipv4.conf.x{end}.rp_filter=1")
    if os.fork(): return
    def raw(name):
        s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0); s.setsockopt(263, 15, 1); s.setsockopt(263, 23, 1); s.setsockopt(1, 8, 8 << 20); s.bind((name, 3)); return s
    def one(a, b):
        q = queue.SimpleQueue()
        def out():
            while True:
                t, p = q.get(); time.sleep(max(0, t - time.monotonic()))
                try: b.send(p)
                except OSError: pass
        threading.Thread(target=out).start()
        while True: p = a.recv(1 << 17); q.put((time.monotonic() + one_way, p))
    a, b = raw("xa"), raw("xb"); threading.Thread(target=one, args=(a, b)).start(); one(b, a)
