# B9: a pipelined request overtook one that its client would resend

**Partly [open](../../docs/known-issues.md).** Found by an independent review of `8d8a9ea`.

**How it showed.** A pipeline of `GET k` and `INCR k` through go-redis, across a pause of the leader: the `GET` returned what the `INCR` had written, and neither had an error.
With forty reads of 1 MiB and a `SET` behind them, rueidis needed no fault.

**Cause.** Order was kept only among the requests that a node served. Stock clients resend on `MOVED`, `TRYAGAIN`, `CLUSTERDOWN` and `LOADING` by themselves,
and a dozen places gave one of these while what followed on the same connection and slot went on.

**Fix.** One rule, in [group/pipeline.go](../../internal/core/group/pipeline.go): a request is turned away only together with all that follows it on its slot.

- *What has yet to run does not.* Every such error passes through `Request.Answer`, which bars the slot on that connection. `front` lifts the bar once the
  error has been sent, and the client has paused: all that it sent has been taken, up to the end of a command. While a bar stands the node takes input before it replies,
  which brings a busy client to a pause. If none has come 2 to 3 s after the error, the next request that meets the bar ends the connection.
- *What has run cannot be undone,* so the request before it shares its fate. The entry of a write confirms the read before it, as it always did a refusal. A deposed leader keeps a read
  if it keeps the write behind it. At its deadline such a read is `UNCERTAIN`, which no stock client resends.

The two halves are `BarsWhatFollows` and `ReadStaysWithWrite` in [the model](../../spec/README.md#effects).

**What no node can mend.** In each pair of runs a node gets the same bytes at the same times, and must serve the second run.

| The client reorders | The same, from a client that does nothing wrong |
|---|---|
| It sends `GET k` and `INCR k`, times out on both, and resends only the `GET`, on a new connection. The `INCR` had been committed, and the `GET` sees it | One client sends the pipeline and dies. Another reads `k`, and must see the `INCR` |
| It sends `SET k`, and gets `TRYAGAIN` but does not read it yet. After a pause it sends `GET k`, and only then resends the `SET` | It reads the `TRYAGAIN`, gives the `SET` up, and sends `GET k` |
| It is sent to one node for the first command, and after a pause to another for the second, and resends both at once | Two clients send one command each |

To serve nothing more on a slot after an error would mend the second row, and shut out every client that resends on the same connection.
For the same reason a bar's own error raises no new bar. The node sees a pause wherever its input runs out at the end of a command, also if that is the network's doing.

**Tests.** `group.TestAReadIsAnsweredWithTheWriteThatFollowedIt`, `TestNoRequestPassesOneThatWillBeSentAgain` and `bars_test.go`; `front/order_test.go`;
on real processes, `TestAPipelinedReadDoesNotSeeTheWriteAfterIt` and `TestAPipelinedReadOfALargeValueSeesNoLaterWrite`.
The simulator requires of every pipeline that nothing has run behind an answer that a stock client would resend on.
`front.TestAPipelineThatIsSentAgainAfterLostRepliesKeepsItsOrder` shows the first pair with go-redis, and is marked as expected to fail.

**Cost.** After an error, the rest of that slot's pipeline is turned away though it could have run, and a client that shares a busy connection may be told so once more.
A pipelined read can now be `UNCERTAIN`, and at a deposed leader it waits as long as the write behind it. While a bar stands, its connection costs one more system call a go. Its replies come in bursts meanwhile, at most 2 s apart.
A client that is too far ahead to be caught up with (8 MiB of commands, or 32,000, or 16 MiB of replies, or a `SCAN` that always waits behind another) loses its connection, and a stock client may then resend by itself. No format or protocol changed.

**Review.** An independent review read every path to an error, and found none that says "not applied" of a write that ran. It found three faults in how bars were lifted, all mended:

- A client that never paused was let in after 16 MiB, at whatever point, and so between a `GET` that it would resend and the `INCR` behind it. Now it is never let in without a pause
  (`TestAClientThatNeverPausesIsNeitherBarredForGoodNorSplit`, which replaces a test that required the old way).
- On a saturated node a shared connection never pauses. After one `TRYAGAIN`, rueidis with 1,000 goroutines was shut out of that slot for over 12 s, against a store slowed to 35,000 requests a second.
  Now it is let in after 60 ms, or 1 s with 20,000 commands in flight (`TestABusyClientIsLetInAgainOnItsConnection`, `TestRepliesDoNotWaitLongForAPause`).
- Half a TLS record passed for a pause (`TestHalfARecordIsNoPause`).

A second review read those mends, and found the new test stricter than the old. It found one more fault. A bar is lifted only while no reply waits to be sent, and the node made a new backlog before it looked.
So a client that kept a slow network full of large values was shut out of the slot, and then closed, however often it paused. Now further replies wait until the backlog has left, and the node looks then
(`TestAClientWithABacklogOfRepliesIsLetInAgain`).
A third review read that mend, and found no new way to lift a bar without a pause, or to hold replies for good.

## What is left

**The first row of the table above stays open.** At a cluster address, a program that uses go-redis with its defaults can still see its own pipeline reordered, with no error.
The manual excepts such a resend, but that only made the promise weaker. The table shows that no node can prevent it. Through the proxy, no failure of a node leads to it.

**Mended last: a node could split a pipeline that it turned away.** The rule said that the rest is turned away too, but not that it is sent to the same place.
If the node's answer changed part of the way through, from `CLUSTERDOWN` to `MOVED` or from one address to another, go-redis resent the parts to two nodes at once.
The later part could then run first, with no error and no timeout. P22 excepts what a client resends to different nodes, but here one node told it to, and need not have.
`front.TestRequestsThatWaitTogetherAreSentToOneNode` shows it.

An independent review found this on `6112ff9`. It recorded the connection, node and replies of every attempt that go-redis made under the outside auditor,
with 24 clients (16 in the last run). Each pipeline was of `GET k` and `ONCE … INCR k`. The first three runs have the seeds of the audit's *mixed 1*, *lines* and *one*; a seed does not fix the timing.

| Faults | Seed | Commands | Timeout | Pipelines | Reordered after a timeout | After a broken connection | After a split by the node |
|---|---|---|---|---|---|---|---|
| As *mixed 1* | 537139243 | 16 | 500 ms | 68,256 | 65 | 1 | 0 |
| As *lines* | 171388267 | 16 | 500 ms | 27,386 | 9 | 6 | 0 |
| As *one*, with right clocks | 560223039 | 16 | 500 ms | 11,915 | 82 | 0 | 0 |
| Pauses, splits, restarts, hung disks | 90418 | 16 | 500 ms | 22,577 | 2 | 0 | 0 |
| The same | 90417 | 16 | 10 s | 27,477 | 0 | 0 | 0 |
| Splits, deposed leaders, restarts | 90419 | 1,500 | 10 s | 6,172 | 0 | 0 | **3** |

- **The 165 short ones are all the first row of the table above.** In every pair that was out of order, a resent `GET` saw a later `INCR`,
  which had gone out in an earlier attempt whose replies were lost. No two writes changed places, and no read missed an earlier write.
- **The rule itself held.** In 10,156 attempts a command was turned away, and every reply behind it turned its command away too.
- **The 3 long ones were split.** Each had been sent in one write. Twice a deposed leader named one node for 392 commands, and another for those behind them. Once a node that was starting said
  `CLUSTERDOWN` to 1,070 commands and `MOVED` to 430, which ran first. In all, 46 long attempts got two such answers. So did 2 short ones, from a node that was starting, which did no harm.

**The mend.** A bar keeps the first error that is sent under it, address and all, and gives that to every request that it covers (`Request.Refusal`).
Only errors that say "not applied, send it again" stand in for one another; `UNCERTAIN` and `OOM` are left alone (`TestABarChangesTheMeaningOfNoError`).
What comes after a pause gets a fresh answer (`TestABarKeepsItsFirstErrorUntilAPause`). That holds even if the bar still stands, as at a follower, where each request raises it anew.
A connection that never pauses is closed after 2 to 3 s, and not sent to a dead node for good (`TestAClientThatNeverPausesIsNotSentToOneNodeForGood`).
`TestAPipelineThatBeganBeforeTheClusterIsBarred` now requires the first error again, where it required `TRYAGAIN`.

**Its cost.** An address may be out of date for as long as its bar stands. A connection that never pauses is now closed by a follower too. A bar is counted as 160 bytes, not 64.

**Review.** An independent review read this mend, and found no new fault. It ran seed 90419 again on `f1db700`, for 130 s of splits, deposed leaders and restarts, with 16 clients and a timeout of 10 s.
Of 13,946 pipelines of 1,500 commands none was reordered, and of 630 attempts that were turned away none got two different errors. No node closed a connection for want of a pause.
Against a slowed stand-in for a follower, rueidis with up to 20,000 goroutines kept its one connection, and had the new address within 20 ms; a plain client 40,000 commands ahead had it in 0.3 s.
A write that has run never takes a bar's error (`TestAWriteWhoseReplyWasDroppedStaysUncertainUnderABar`). The changed test is as strict as before: it fails if no bar is raised.

**Not shown.** The five runs of short pipelines were not repeated with the mend. A pipeline in which the node sees a pause can still get two answers: that is the third row of the first table.
