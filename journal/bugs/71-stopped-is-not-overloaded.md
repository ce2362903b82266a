# B71: the Go client took a group that had stopped for an overloaded one

Found by the independent check of the promises.

**How it showed.** The audit counted 2,325 calls that ended with `ErrOverloaded` while a sole node's disk hung, and about 700 in a long split. Neither had overload, so P48 was broken.

**Cause.** There were two. A traced run with the hung disk gave over 2,000 again, all from the budget of retries: a leader whose entries had stalled said `TRYAGAIN` at once, and some
1,400 waiting calls spent the 50,000 retries in five seconds. The split gave no refusal in five traced runs, but came close: nodes held requests for 2 s and then answered
with errors, so a link was never silent for long, its pace fell to 70 replies a second, and its excess was four times the bound. Only the test of growth in the last 100 ms was not met.

**Fix.** A stalled leader that has lately committed nothing says `CLUSTERDOWN`, on which the client retries until its deadline. One that is still committing says `TRYAGAIN`, as before, so real overload is still passed on.
And a reply of `MOVED`, `CLUSTERDOWN` or `UNCERTAIN` clears a link's excess, as a long silence does.

**Tests.** `group.TestALeaderIsBusyOnlyWhileItCommits` and `dispatch.TestRepliesThatTellOfAnElectionAreNoOverload`. `sim.TestLeaderThatCommitsNothingTakesNoMoreWrites` expects the other refusal.

**Cost.** While a group has stopped, each waiting call is retried about eight times a second until its deadline, and only `PendingMax` bounds their number. Each change of leader puts off a new limit by a second.

**Review.** An independent review saw the tests fail without the fix, and found the changed one as strict. Both refusals come before a write runs, raise the same bar in a pipeline, and are resent by go-redis and rueidis.
But a node with 64 MiB waiting for a hung disk still said `TRYAGAIN`. After a second with no sync it now says `CLUSTERDOWN` (`engine.TestANodeWhoseDiskHangsFarBehindIsNotBusy`).
One such error a second keeps a limit from beginning on its link, so overload beside a stopped group is bounded only by `PendingMax` and the calls' deadlines.
With three disks of five hung for 12 s under 20,000 writes a second, none was refused, each was tried about 25 times in its 10 s, and the 200,000 that waited were done within 2 s of the end.
