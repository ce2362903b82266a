# B3003: a container that had shrunk went unseen

**How it showed.** A model that tested what lies around a node found it. A container was lowered from 2 GiB to 400 MiB while its node ran, and the node grew to 1,140 MiB.

**Cause.** The node read its container's limit once, at its start.

**Fix.** It reads the limit every second. The bound on the process, the collector's limit, the engine's spare memory and the default limit on data all follow, both down and up.
If the limit cannot be read, as when the process is out of files, the last one stays. The archive's buffers keep the size that they had at the start, and `memory.high` is not read.

With only that, the node still held 453 MiB, against 355 for one that had started small. It gives memory to the heap's reserved pages ahead of need, and had reserved those for the larger container. That now follows the bound too, and three runs held 355 to 360.

**Cost.** A few small files are read each second.

**Test.** `node.TestANodeFollowsTheMemoryOfItsContainer`. The heap's pages are shown only by the tester's script.
