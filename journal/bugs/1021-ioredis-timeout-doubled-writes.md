# B1021: ioredis with a timeout ran writes twice behind a script

**Who found it.** A model that tested the proxy. The fix of B711 caused it.

**How it showed.** ioredis with `socketTimeout: 3000` sent a script and five `INCR`s during a stall of 3.5 s. Each counter rose by two, with no error.

**Cause.** The script's long patience held up all the replies, so the client reconnected and resent everything. The guard of [B918](918-long-patience-doubles-writes.md) knew only a pipeline's first write, and only if that had the long patience.

**Fix.** When a client gives up, every unanswered write is noted, and a new connection gets `UNCERTAIN` for as many copies of each. The old connection's commands that have not begun are refused.
A connection that is kept waiting is read ahead, so that its end is seen even behind such commands.

**Test.** `forward.TestEachWriteThatIoredisResendsIsRunOnce`.

**Cost.** A client with the long patience that closes only its sending half during a stall has its remaining commands refused.
