# B1481: a very long pipeline of go-redis can run up to four times

Release 1.0 has this bug, and release 1.1 a part of it.

**How it showed.** Found by a model that tested the fix of B1474. go-redis sent 500,000 `HINCRBY`s for one slot through a proxy, on a busy machine with syncs of 10 ms. In two runs of three, over 130,000 ran more than once. 100,000 ran once, and so did 500,000 on Valkey.

**Cause.** go-redis reads nothing until it has written all. Once the pipeline had been cut short, the refusals reached the limit on unread replies, and the forwarder stopped reading.
The client's write timed out, and it sent everything again. The replies of reads could fill that limit as well.

**Fix** ([input.go](../../internal/front/input.go)). At the moment of the cut, the forwarder reads up to 32 MiB ahead, so that the client can finish. A run of overdue commands shares one call, which only counts them.
If there is more to come, each further command is counted and gets the `ERR` for unread replies, and then the connection ends. That used to begin after 10 s.

These are single runs on three nodes and four cores, with go-redis's timeouts at 3 s. A pipeline ran *once* if the counter lay between its acknowledged writes, and those plus the uncertain ones.

| Pipeline | Before | After |
|---|---|---|
| 500,000 `HINCRBY`s | four times | once |
| 1,500,000 | four times | once |
| 700,000, each with a `GET` of 900 bytes | four times | once |
| 3,000,000 `INCR`s | not run | once |
| 4,000,000 | not run | twice |
| 5,000,000 | not run | four times; on Valkey, once |
| 10,000,000 | not run | not run; on Valkey, four times |

**What failed.** To read ahead only once the unread replies had reached their limit was too late, since making 16 MiB of errors took most of the half second that is left.
With a call for each refusal, the last of 1,570,000 came only 0.4 s before the client's timeout for reading. It now has 1.9 s to spare.
But the forwarder then caught up with its client, and now and then its input ended between two commands. It took the rest for a new pipeline and began to run that, so about one such pipeline in seven ran again.
A pipeline now stays cut while it is owed replies, or those wait to be read. The table is from before that change. After it, each of 60 pipelines of 500,000 to 1,070,000 `HINCRBY`s ran once, with three clusters on the four cores.

**Tests.** `forward.TestAHugePipelineThatIsCutShortIsReadToItsEnd`, `TestAPipelineStaysCutShortWhileItsRepliesAreUnread` and `TestEachCommandOfALongPipelineThatIsCutShortGetsItsOwnReply`.

**Cost.** A pipeline that has over 32 MiB left at its cut gets `ERR` in place of `NOTDONE`, and loses its connection. A malformed command in a run of overdue ones gets their error.

## What is left

A client that needs over half a second just to send the rest still times out. On loopback that is about 3,500,000 short commands, and on a slow network it is fewer.
The forwarder cannot know how much is to come without reading it. To read it from the start would take memory without bound, and would start the client's timeout for reading,
which leaves it the same half second to read all the errors. To cut sooner would fail more healthy pipelines, which is [B940](940-a-healthy-pipeline-was-cut-short.md).
`forward.TestAPipelineThatIsSlowToSendIsReadInTime` is marked.

By reading, a pause between two commands can also still begin a new pipeline if the kernels have room for all the errors so far.

## Since release 1.1

The rest is fixed, and the fix above is gone with [the cut](../forwarder-patience.md). The forwarder no longer has to read a pipeline in time, since it refuses the copy.
The test is `forward.TestAHugePipelineThatCannotBeSentInTimeRunsOnce`.
