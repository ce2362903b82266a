# B88: go-redis ran a pipeline's acknowledged writes again

**How it showed.** Found by an independent AI model that tested the clients, with no fault, timeout or error. A go-redis pipeline of `GET big`, `GET k` and `INCR k` returned 1 and 2 for a new `k`.
With a token the `INCR` applied once, but the `GET` before it saw it. About 1 pipeline in 70 was wrong while large replies were being turned away.

**Cause.** [B9](09-pipeline-order.md)'s rule assumes that a client resends what was turned away. If the *first* command of a node's batch gets `TRYAGAIN`, `CLUSTERDOWN` or `LOADING`,
go-redis resends the whole batch, with what succeeded on other slots. No bar can prevent that, since other groups may have run those before the first one fails.

**Fix.** go-redis knows those errors by the code *and the space after it*. So the node gives the bare code, if the command came while the connection owed no reply, and a write
to another slot has come behind it or more input waits. go-redis then returns that error to its caller, as it does for any later command of a batch.
Another code, or `MOVED` to the node itself, would have done too, but would have changed what every other client does.

redis-py 4.3.4 repeats a whole pipeline after a `CLUSTERDOWN` from any node. That node may have been sent nothing else, so no node can mend it. The example now turns that off.
An independent AI model that tested this fix then found that redis-py also repeats a node's whole batch for a `LOADING` at any place in it, as when a restore opens its groups one by one. The example turns that off too.

The same model found that a long batch which begins with reads could be cut, by go-redis's buffer or the network, at the end of a command and before its first write.
So the code is also bare if the batch so far has 400 bytes.

At first that needed two commands too, so that go-redis would still retry a lone one. But a batch can be cut just after its first command, and no node can tell the two apart.
So a lone command of 400 bytes gets the bare code as well (`front.TestGoRedisRepeatsNoWriteOfABatchThatIsCutAfterItsFirstCommand`).
The guarantees promise that a write which is too large for the links is told why. So that one error keeps its text, behind `TRYAGAIN:`, which go-redis does not match. The Go client reads it as `TRYAGAIN`.

**Tests.** `front.TestGoRedisRepeatsNoWriteThatHasRun`, with the real client, and `TestAnErrorLosesItsTextOnlyWhereAWriteMayPassIt`. For redis-py, `clients.TestThePythonExampleRepeatsNoWriteThatHasRun`. The first model's script then had no wrong answer in 19,562 pipelines.

`TestAPipelineThatBeganBeforeTheClusterIsBarred` now requires the bare code for its first reply, which has half a command behind it.

**Cost.** Such an error has no explanation, and go-redis no longer retries it, though it be for a lone command of 400 bytes. ioredis and redis-py return `TRYAGAIN:` to their callers, and an older Go client ends that write as unknown.
Through 80 s of splits and kills, with values of 500 bytes to 1 MiB, go-redis and the example's loop made 37,930 writes. They met the bare code 164 times, and the slowest took 1.6 s; the Go client's took 1.4 s. A release of go-redis that matched the bare code would bring the bug back, and fail the first test.

**Review.** Apart from those two finds, that model saw the fix hold for `TRYAGAIN` and `LOADING`, with TLS, go-redis's `AutoPipeline`, pauses and restarts. It could not provoke `CLUSTERDOWN` at the head of a batch while other groups served.
Its script for long batches then had no wrong answer in 1,330. It found the changed test as strict as before. Later versions of redis-py were not tried; for ioredis, see [B113](113-ioredis-splits-a-pipeline.md).

Another model tried the last mend on real links of 2 Mbit/s. All four clients got `TRYAGAIN:`, no write ran twice, and none that was "not done" was there. It found the test stricter than before.
