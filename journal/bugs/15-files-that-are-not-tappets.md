# B15: Tappet destroyed files that were not its own

Found by an independent review of `8d8a9ea`.

## In the node

**How it showed.** A node was given a `--dir` that had some other program's `store`. It set that aside, and deleted it once it had caught up.

**Cause.** Any directory without a readable `identity` was taken for a damaged one of ours. Likewise a start deleted every `*.tmp` in `store`, before
it knew whose that was, and `tidy` all that began with `store.set-aside`, an operator's copy included.

**Fix.** `disk/files.go` lists the names that Tappet gives, and nothing else is deleted. A `store` with no identity and with any other name is refused untouched,
before the node joins. Leftovers are cleared only once the directory is known to be this node's.

**Tests.** `disk.TestAnotherProgramsDirectoryIsRefusedAndLeftAlone`, `disk.TestFilesThatTappetDidNotMakeAreNeverDeleted`; `disks.TestAStoreThatWasNeverTappetsIsRefused`, the original case.

**Cost.** A node that has lost its `identity` and also has a stray file in `store` waits for an operator to move that out.
A file that bears one of the node's own names, such as `member`, cannot be told from a damaged one.

**Review.** An independent review went through what a node removes or renames, and found nothing more. A new file system that is mounted at `store` itself is refused for its `lost+found`; it never worked.

## In the tools

**How it showed.** A `torture` that was refused deleted its `--html` file, whatever that was. `check --html F F` replaced the history with the page.
`dev` deleted anyone's `nodes.json`. Going through every place in the tools that creates, truncates or removes found more: `bench --history` and
`history.Create` emptied an earlier history, `bench --html` replaced any file, `bench --dir` and `dev` replaced a `dev.json` or took it for their own,
and `torture --dir` and `credentials new` took a directory that they could not read for an empty one.

**Cause.** A path was taken to be the tool's own because it had been named.

**Fix.** A tool replaces only what it can tell that Tappet wrote, and only once it has something to put there ([files.go](../../internal/lab/files.go)).
A page replaces only a page, and `dev` only its own list. A history replaces nothing, since no run can be repeated. All are refused before the run.

**Tests.** `tools.TestToolsLeaveAloneFilesThatTheyDidNotMake`, which has the reproduction's three cases, and `lab.TestAPageReplacesOnlyAPage`.

**Cost.** To record again under one name, remove the last history first.

**Review.** An independent review read each place that creates or replaces a file, and checked that pages of the earlier build and of `torture` are still replaced. It found nothing.
