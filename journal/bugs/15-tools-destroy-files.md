# B15, in the tools: files that Tappet had not made were destroyed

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
