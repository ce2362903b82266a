# B3021: a stopping proxy closed before a busy client had read its reply

**Who found it.** A model that tested the proxy.

**How it showed.** A Node program sent `INCR`, computed for 0.7 s, and sent two reads. Five planned restarts made 4 of 19 of its writes run twice.

**Cause.** A connection lingers for ten ticks, and a stop shortens the tick to 25 ms. After the close, the first read brought a reset and the second failed. Node then dropped the reply that had arrived, and ioredis sent all three again.

**Fix.** At a plain address or the proxy, a connection lingers until its client closes it, or until 2 s after its last write was answered. Nor does the shorter tick any longer cut a pipeline whose client is slow to read or to send.

**Options.** No server can see whether a client has read what its kernel has acknowledged, so there must be a limit. The tester suggested 5 s. But a pool's idle connections do not close, and a service manager starts the new process only once the old has exited. So each second here is a second of refused connections for everybody.

**Cost.** A proxy or node whose pooled clients have just written takes up to 2 s longer to exit, with its plain port closed.

**What is left.** A program that reads nothing for over 2 s can still lose that reply. Cluster addresses linger for 0.25 s, as before.

**Test.** `forward.TestAClientThatIsBusyAtAStopCanStillReadTheReplyToItsWrite`, which failed before the fix. The tester's script failed on the old build, and passed three times of three on the new. We ran a copy that takes ioredis from the tests' own modules.
