# B2362: a write that a cut has held up runs after its copy

A model that tried to break [B2220](2220-a-tally-is-settled-too-soon.md)'s cure cut the network between some clients and one plain address, for 2 to 5 s at a time. go-redis with its defaults, and ioredis and redis-py with timeouts and retries, ran from 3 to 2,423 writes twice in each run of 30 s.
Releases 1.0 and 1.1 have no guard against it either, and nor has Redis.

**Cause.** The client sends a write into the cut, times out, closes the connection, and resends the write elsewhere. Its kernel keeps the first, and delivers it once the cut has ended. The forwarder sees an idle connection that makes a call.
Marks, warnings and tallies all need the forwarder to have seen the original while its client still waited.

| Attempt | What came of it |
|---|---|
| Refuse a write that ends a silence, and comes in one packet with the end of its connection. | This was built, and changed nothing: go-redis ran 26 writes twice, and 32 without it. Linux sends the write again by itself, and the end only once that has been acknowledged. `ef659102` has it, and `2fa2bba9` removes it. |
| Wait a moment after any silence, and refuse the write if the end follows. | A program that sends a write and exits looks the same, and would lose that write on a healthy cluster. Every first call on an idle connection would wait too. |
| Have the groups remember settled writes for minutes. | That is minutes of all writes in every replica. And the late write would still look like a new call of an equal one, such as the next `INCR`. |
| Probe every idle connection each second. After a probe has gone unanswered, hold the next input until it is clear that no end follows. | This should cure cuts of over 2 s or so, and refuse nobody who stays. It was not built. It costs two packets and a system call a second for each idle connection, and misses shorter cuts. |
| Have the kernel probe each second, and close a connection that has acknowledged nothing for 2.5 s. The late write then meets a reset. | We tried this for 45 s and seven cuts, with `tcp.EndWhenSilent` on every client's socket. go-redis ran no write twice. But redis-py still ran 302 twice, and ioredis with a timeout 3. And ioredis with its defaults ran 6 twice, where it had run none: it used to wait the cut out, and now resends. A shorter cut also delays a write by up to twice its own length, since TCP backs off. |

So it is open, and partly curable.

**Test.** `sim.TestAWriteThatReachesItsNodeLongAfterItsCopy` is marked.
