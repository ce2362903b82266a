#!/usr/bin/python3
"""A Go client that was given only the cluster's URL forgets the other nodes, and then does not recover from the loss of that one.

Two nodes of three are killed, and one comes back, so the first node leads every group for a while. The client then drops the nodes that lead nothing
from those that it asks. The third node returns, and once /ok-to-stop allows it, the first is killed. The other two serve every key, but the client, which
has been connected to both, asks only the dead one for as long as that is down. Options.Addrs says that "the rest are discovered".

It depends on timing, so eight clients run. With CONTROL=1 they are given all three addresses.
"""
from clients_kit import go_program
program = go_program("clients-forgets/main.go")
from lab import *

nodes = first, second, third = cluster(3)
apps = [spawn(program, first.url(), *[second.addr, third.addr] * CONTROL, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) for _ in range(8)]


def writes():
    [app.stdin.write(b"\n") for app in apps]
    return sum(int(app.stdout.readline()) for app in apps) == 0


until(writes, 10)
third.stop()
until(writes, 10)
second.stop()
writes()
third.start()
serves = lambda node: set(Conn(node.plain).pipeline(*[["SET", i, 1] for i in range(200)])) == {"OK"}
until(lambda: serves(first), 15)
until(writes, 15) or give_up("the cluster did not come back")
print("these lead:", {r[2][0] for r in ask(first.addr, "CLUSTER", "SLOTS")})
second.start()
until(lambda: first.http("/ok-to-stop")[0] == 200, 20) or give_up("the cluster is not whole")
first.stop()
until(lambda: serves(second), 10) or give_up("the majority does not serve")
finish(["after 65 s a client still cannot write, though the majority serves"] * (not until(writes, 65)))
