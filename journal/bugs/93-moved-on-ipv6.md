# B93: on IPv6, `redis-cli -c` could follow no `MOVED`

**How it showed.** Found by an independent AI model that tested the clients. With nodes on `[::1]`, `redis-cli -c` failed on every key that was redirected.

**Cause.** The node wrote the address as Go does, in brackets. Redis writes none, and `redis-cli` took them for part of a name.

**Fix.** The brackets are left out, as they already were in `CLUSTER SLOTS`. The Go client reads either form.

**Test.** `front.TestAnIPv6AddressIsNamedAsRedisNamesIt`. The reproducing script now passes. **Cost.** None.

**Review.** An independent AI model ran `redis-cli -c` and redis-py on IPv6, and both worked.
