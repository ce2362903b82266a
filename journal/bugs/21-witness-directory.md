# B21: a local user could have the node overwrite any file

Found by an independent review of `8d8a9ea`.

**How it showed.** Another user made `/dev/shm/tappet-UID` first, and put a link in place of the node's note. The node wrote through it.

**Cause.** Nothing checked whose the directory was.

**Fix.** `disk.MakeWitnessDir` follows the path from the top, links included, and takes no step that another user could change. The directory must be the node's
user's, writable by no other, and hold no note that is a link or another's. It is checked at the start, before the node can be made a member, and again just before the note is opened.
The data directory follows no link that leads out of it either ([B01](01-volume-under-a-running-node.md)).

**Tests.** `disk.TestAWitnessDirectoryMustBeSafelyTheNodesOwn`, `wal.TestNoLinkLeadsOutOfADirectory`; `disks.TestAWitnessDirectoryOfAnotherUserIsRefused`, the original case.

**Cost.** A shared directory such as `/dev/shm` itself is refused: name one inside it. Another user can still keep a node from starting on the default, by making it first; the error says to give `--witness-dir`.

**Review.** An independent review found that in a user namespace, where root and all other users have one number, another user's link in `/dev/shm` passed for root's, and could be switched after the check.
That number is now believed only in a directory that others cannot write to (`disk.TestAUserNamespaceHidesNoOtherUser`). POSIX access lists open no way, as their mask shows in the group's bits.
A second review found nothing to mend. In such a namespace, another user's own directory, such as a home, still looks like root's: do not name a path through one.
