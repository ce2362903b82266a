# B122: one leap of its clock stopped the writes of the go-redis and ioredis examples

**How it showed.** Found by an independent AI model that tested the clients. After its clock had been an hour ahead for one second, the ioredis example booked nothing for the 20 s that it was watched.

**Cause.** That of [B47](47-client-clock-leap.md), which was mended only in our own client: both libraries of UUIDs keep their times from falling, so every token stayed an hour ahead.

**Fix.** The examples make each token from the present time, as the one for redis-py did.

**Tests.** `TestTokensFollowAClockThatIsSetBack` in `examples/go-redis`, and `clients.TestTheNodeExamplesTokensFollowAClockThatIsSetBack`.

**Review.** An independent AI model found that the first case still hung. The ioredis example also timed its ten seconds of retries by the wall clock, so it kept resending the one token that it had made during the leap.
It now uses the monotonic clock (`clients.TestTheNodeExampleGivesUpWhateverItsClockDoes`). That one write fails after ten seconds, which ends the example; with the error caught, the model saw the next booking succeed. A real leap was not tried with go-redis.

**Cost.** None.
