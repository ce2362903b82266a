# B713: each forwarded wait took a file that nobody counted

**Who found it.** A model that tested queues and feeds.

**How it showed.** With a limit of 8,192 files, 4,400 idle workers sent `BLPOP` to a node's plain address. The node could then accept nothing on any port, and could not open its next log file.

**Cause.** Each wait has a connection of its own to the leader, but the limit on clients counted only their connections to the node.

**Fix.** Waits count against the same files (`internal/front/files.go`). One that would take any of the last sixteenth gets `TRYAGAIN`, so a producer or an operator can still connect.
To count every connection of a plain address twice would be simpler, but would halve the limit for clients that never wait.

**Test.** `forward.TestAWaitIsRefusedIfThereIsNoFileForIt`, and `open.TestWaitersUseUpFiles` on real processes.

**Cost.** At the limit, a blocking command is refused even if it would not have had to wait.
