# B15: a node deleted another program's `store`

**How it showed.** A node was given a `--dir` that had some other program's `store`. It set that aside, and deleted it once it had caught up.

**Cause.** Any directory without a readable `identity` was taken for a damaged one of ours. Likewise a start deleted every `*.tmp` in `store`, before
it knew whose that was, and `tidy` all that began with `store.set-aside`, an operator's copy included.

**Fix.** `disk/files.go` lists the names that Tappet gives, and nothing else is deleted. A `store` with no identity and with any other name is refused untouched,
before the node joins. Leftovers are cleared only once the directory is known to be this node's.

**Tests.** `disk.TestAnotherProgramsDirectoryIsRefusedAndLeftAlone`, `disk.TestFilesThatTappetDidNotMakeAreNeverDeleted`; `disks.TestAStoreThatWasNeverTappetsIsRefused`, the original case.

**Cost.** A node that has lost its `identity` and also has a stray file in `store` waits for an operator to move that out.
A file that bears one of the node's own names, such as `member`, cannot be told from a damaged one.

**Review.** An independent review went through what a node removes or renames, and found nothing more. A new file system that is mounted at `store` itself is refused for its `lost+found`; it never worked.
