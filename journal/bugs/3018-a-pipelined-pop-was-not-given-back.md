# B3018: a pop behind a slow command was not given back

**Who found it.** A model that tested the proxy.

**How it showed.** A worker sent `INCR` and `BLPOP` together, and hung up 0.2 s later, during a failover. Three jobs of three were written to the closed connection.

**Cause.** A client whose command is under 150 ms old is taken only to have stopped sending. That age began again with each success, so the `INCR`'s reply made the pop look new.

**Fix.** Whether the client is gone is now a state of the connection, which never goes back ([end.go](../../internal/front/end.go)). It is gone if its input ends 150 ms after its last byte, or if any reply keeps it waiting that long once its input has ended.

**Options.** The first condition alone, as the tester suggested, would lose the job of a worker that is killed just after it has asked. To count only the pop's own age would cut a long pipeline from `nc`, which closes its own half and reads on.

**Cost.** One more system call for each connection that its client ends. A client that closes its own half is not given items after a stall of 150 ms anywhere in its pipeline. They go back to their list.

**Test.** `forward.TestAPopBehindASlowCommandIsGivenBackIfItsClientHasLeft`. It failed before the fix, and the tester's script now passes.
Its first version failed once by its own fault. The scripted leader blocked on the `INCR`, and if that was sent first, it never ran the pop.
