#!/usr/bin/python3
"""K14: a write runs twice when the proxy is killed and started again, since the new process knows no earlier write.

Sixteen callers of go-redis, with its defaults, each send one INCR after another, each on a new key. The proxy is killed three times,
and started again at once. No INCR that reports success may have run twice. It needs Go and PROJECT. With CONTROL=1, the proxy is not killed.
"""
import clients_kit
PROGRAM = clients_kit.go_program("forwarder-pipelines/main.go")
from lab import *
from forwarder_kit import *

nodes = cluster(3)
program = spawn(PROGRAM, url(proxy(nodes)), 16, 1, stdin=subprocess.PIPE, stdout=open(f"{TMP}/out", "w"), stderr=subprocess.DEVNULL)
for _ in range(3):
    time.sleep(1)
    CONTROL or restart_proxy(nodes, signal.SIGKILL)
time.sleep(1)
program.stdin.close()
program.wait()
counts = [int(line.split()[3]) for line in open(f"{TMP}/out") if line.startswith("done")]
len(counts) > 500 or give_up("too few writes succeeded")
twice = sum(count > 1 for count in counts)
finish([f"{twice} of {len(counts)} INCRs ran twice"] * bool(twice))
