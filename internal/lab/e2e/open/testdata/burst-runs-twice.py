#!/usr/bin/python3
"""With no fault, a burst of large writes makes the proxy close connections whose writes have run, and go-redis sends them again.

On a machine of 16 cores, go-redis has 160 connections by default. Each sends one pipeline, of an INCR and a SET of 1 MB. The proxy reads all of them, though it can
let in only 2 MiB at a time. Its buffers pass 128 MiB, and it closes connections at once, with no reply. Over half of the INCRs then run two to four times, and their callers get no error.

With CONTROL=1 there are 40 callers.
"""
from clients_kit import go_program
program = go_program("clients-burst/main.go")
import lab
from lab import *

p = proxy(cluster(3))
callers = 40 if CONTROL else 160
status, said = run(program, f"redis://app:{lab.password}@{p}", callers)
print(said, "and the proxy's log ends:", open(f"{TMP}/proxy6379.log").readlines()[-1])
time.sleep(2)
counts = Conn(p).pipeline(*[["GET", f"count:{i}"] for i in range(callers)])
if status != 0 or any(isinstance(n, Error) for n in counts):
    give_up(f"{status} {counts}")
twice = sum(int(n or 0) > 1 for n in counts)
finish([f"{twice} of {callers} INCRs ran more than once"] * bool(twice))
