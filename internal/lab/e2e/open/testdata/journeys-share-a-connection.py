#!/usr/bin/python3
"""Torture puts all its clients on two connections to each forwarder. With journeys among their requests, and delays between the nodes, most get no answer.
With CONTROL=1 the clients go to the nodes directly."""
from lab import *

status, said = tappet("torture", *["--forwarded"] * (not CONTROL), "--journeys", 0.2, "--scripts", 0.3, "--watching", 0.2,
                      "--seed", 1799436031, "--faults", "delay", "--duration", "15s", timeout=200, cwd=TMP)
print(said)
unanswered = re.findall(r"only \d+ of \d+ requests were answered", said)
if status != 0 and not unanswered:
    give_up("torture failed otherwise")
finish(unanswered)
