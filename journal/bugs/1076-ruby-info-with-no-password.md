# B1076: redis-rb 5 still ran a write twice after `info`

**How it showed.** A model that tested the proxy called `info` from a redis-rb 5 that had no password. A stall then doubled its writes.

**Cause.** The fix of [B1022](1022-ruby-info-doubled-writes.md) needed an `AUTH` in upper case before the `info`. With no password there is none.
And in a cluster with users, the login is answered before the connection reaches the code that notes its spelling, so that fix did nothing there either.

**Fix.** `info` is no longer a sign of any library. An older one is known only by a first command that is `auth` or `select`, and the login counts too. One function, `spelling.after`, replaces three fields.

**Test.** `forward.TestRedisRb5IsKnownWhateverItsProgramAsksFirst`.
On real processes, all of 16 threads ran an `INCR` twice in a stall of 1.2 s, and now none does.

**Cost.** An ioredis that gives no name, password or database now gets an error after 0.85 s, where it had 1.7 s. Older libraries that log in get 1.7 s, where some had 0.85 s.
A redis-rb 5 with no password whose program begins with its own `select` cannot be told from those. It forgets that database whenever it reconnects, as it does on Redis, so the database belongs in its URL.
