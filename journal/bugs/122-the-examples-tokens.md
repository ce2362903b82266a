# B122: one leap of its clock stopped the writes of the go-redis and ioredis examples

**How it showed.** Found by an independent tester of the clients. After its clock had been an hour ahead for one second, the ioredis example booked nothing for the 20 s that it was watched.

**Cause.** That of [B47](47-client-clock-leap.md), which was mended only in our own client: both libraries of UUIDs keep their times from falling, so every token stayed an hour ahead.

**Fix.** The examples make each token from the present time, as the one for redis-py did.

**Tests.** `TestTokensFollowAClockThatIsSetBack` in `examples/go-redis`, and `clients.TestTheNodeExamplesTokensFollowAClockThatIsSetBack`.

**Cost.** None.
