# B771. A running profile held up a node's exit

**Found by:** a model that tested storage and restarts.

**How it showed.** The node closed its ports, and exited only 30 s later.

**Cause.** HTTP requests had no context.

**Fix.** They get the node's.

**Test:** `TestARequestEndsWithTheNode`.

**Cost.** Nothing.
