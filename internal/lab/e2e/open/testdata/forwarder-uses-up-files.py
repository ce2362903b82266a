#!/usr/bin/python3
"""Ordinary clients at a plain address use up the node's open files, though they are well under its maxclients.

Five nodes may open 1,024 files each, so each admits 512 clients. Eight users each connect from 40 hosts to one node's plain address, and send SET and a
one-line script. None blocks. The forwarder opened up to 64 connections to each leader for each user, and no limit counted them. The node then could not accept on any
port, or open its next log file, while a writer at another node goes on. This breaks a promise of the manual, and the reserve of files in docs/limits.md.
To refuse some clients, or to share connections, would be correct. With CONTROL=1, the same 320 connections belong to one user.
"""
from crowd_kit import *
import collections

nodes = secure_cluster(5, groups=10, binary=limited(1024))
node, users, conns, replies = nodes[0], [f"u{0 if CONTROL else i}" for i in range(8)], [], collections.Counter()
for user in set(users):
    tappet("credentials", "user", SECRETS, user, "read-write")[0] == 0 or give_up("could not add a user")
time.sleep(2)
admin = connect(node.addr, app(50), "admin")
files = lambda: len(os.listdir(f"/proc/{node.p.pid}/fd")) if node.alive() else 0
for i, user in enumerate(users):
    for k in range(40):
        try:
            conns.append(connect(node.plain, app(k), user, 3))
        except OSError as e:
            replies[f"no connection: {e}"] += 1
try:
    for turn in range(60):
        for i, c in enumerate(conns):
            c.send(("SET", f"k{turn}.{i}", 1) if turn % 2 else ("EVAL", "return redis.call('set', KEYS[1], 1)", 1, f"k{turn}.{i}"))
        replies.update(re.sub(r"[\d.:]{6,}", "", c.read())[:110] for c in conns)
        if replies.total() - replies["OK"] > 300:
            break
except OSError as e:
    replies[f"IO {e}"] += 1
print(f"{len(conns)} clients; the node counts {info(admin, 'connected_clients')} of {info(admin, 'maxclients')}, and has {files()} files open;", dict(replies))
answers = node.http("/healthz")[0]

writer, written, end = connect(nodes[1].plain, app(51)), collections.Counter(), time.time() + 20
while time.time() < end and node.alive() and written["OK"] < 3000:
    written.update(r[:70] for r in writer.pipeline(*[("SET", f"large{i}", "x" * 50000) for i in range(20)]))
print("a writer at another node:", dict(written))
lines = [line for line in node.log().splitlines() if "too many open files" in line or "open files" in line and "level=" not in line]
print(*{re.search(r'msg=("[^"]*"|\S+)|$', line)[0]: line[:260] for line in lines}.values(), sep="\n")
finish([f"the node ran out of files with {len(conns)} clients"] * bool(lines) + ["its HTTP port did not answer"] * (not answers)
       + [f"it exited with status {node.p.poll()}"] * (not node.alive()))
