# B940: a healthy pipeline of go-redis was cut short

**Who found it.** A model that tested the fixes of the proxy. The fix of B704 caused it.

**How it showed.** A bulk pipeline of go-redis got `NOTDONE` for all that was left after 1.6 s, although every command until then had succeeded. Release 1.0 ran it to the end.

**Cause.** go-redis has one timeout for a whole pipeline, so the forwarder gave all of it the time of one command.

**Fix.** A pipeline that is being served has 2.6 s, of go-redis's 3 s. One that only reads has no such limit, since it is harmless to resend.

**What is left.** A program that has raised go-redis's timeouts is still cut short at 2.6 s, unless it sets `DisableIdentity`. The forwarder cannot see the setting, and without the limit a client with the defaults runs its writes four times, which is worse.
It might recognise the resent pipeline, as for [B918](918-long-patience-doubles-writes.md). But the end of the old connection can be stuck behind its unread commands, so the copy may come first. That was not built.

**A pop behind a write.** A pop in doubt was given up 1.7 s after its timeout, so that its client would not resend the write before it. That lost its item, and mostly came too late: with its defaults, the client had already resent.
Now the pop is settled like any other, unless it is due before that default timeout. If its client leaves while it is late, the writes before it are remembered as for B918, and go-redis's copy is known on any connection of its pool.

That leaves a pop with a timeout of under 1.3 s, or 3.3 s with redis-py 8. Until its default timeout, a client that has raised it sends the same bytes as one that has not.
To wait would save the item of the first. The second would lose its item anyway, and run its write twice if it resent at another address.

**Test.** `forward.TestAPopBehindAWriteGetsItsItemIfItsClientOutwaitsTheDefaultTimeout`, `forward.TestAWriteIsNotRunAgainWhenItsClientGivesUpALatePopBehindIt` and `forward.TestAPipelineOfGoRedisThatIsBeingServedOutlastsTheUsualPatience`. `forward.TestAPipelineOfGoRedisWithNoTimeoutRunsToItsEnd` shows what is left, and is marked as expected to fail.

**Cost.** A go-redis whose timeout has been lowered to under 2.7 s can resend a long pipeline, as with release 1.0.
A client whose raised timeout runs out during such a pop now resends its pipeline. At another address, that is [B1028](1028-a-write-outlived-its-client.md).

## Since release 1.1

The rest is fixed. [The forwarder no longer cuts any pipeline](../forwarder-patience.md), and a pop in doubt always waits. A pipeline that its client resends is recognised instead.
The tests are `forward.TestAPipelineLastsWhileItsCommandsSucceed` and `TestASlowPipelineThatIsResentRunsOnce`.
