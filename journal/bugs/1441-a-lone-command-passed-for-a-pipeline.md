# B1441: a lone command could get `NOTDONE` in place of `TRYAGAIN`

**How it showed.** A model that fixed the forwarder saw `forward.TestAWaitIsRefusedIfThereIsNoFileForIt` fail once. With 48 copies side by side, it failed 11 runs of 1,200.

**Cause.** If a connection's time ran out just after a read, the loop did not note that the socket was empty. The command then seemed to begin a pipeline, whose refusals no client may resend.

**Fix.** Only a connection with TLS stops there. For any other, the next read makes no system call.
The first guess was that a new connection had not been read to its end, but the test failed as often after a `PING`.

**Test.** That test is unchanged, and passed 4,800 runs in the same way. None shows the bug every time, and no tester has tried the fix.

**Cost.** None is known. With TLS a lone command can still get `NOTDONE`, which also means that nothing was done.
