#!/usr/bin/python3
"""A comment that follows a tab is taken for part of a path, so the node starts on a new, empty directory.

An environment file has the line `TAPPET_DIR=/var/lib/tappet<tab># data`. With a space before the #, the node refuses to start.
With a tab, it makes a directory of that whole name, which is beside the volume and not on it, and waits there to join as an empty node.

With CONTROL=1, the comment follows a space.
"""
from lab import *

value = f"{TMP}/data" + (" " if CONTROL else "\t") + "# the volume"
status, said = tappet("serve", timeout=3, env={**os.environ, "TAPPET_DIR": value})
print(said.splitlines()[-1])
finish([f"the node started on the new directory {os.path.basename(value)!r}"] if os.path.exists(value) else [])
