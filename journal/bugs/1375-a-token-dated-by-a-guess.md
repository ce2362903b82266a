# B1375: after a full restart with one wrong clock, plain addresses said that their own tokens were too old

**Who found it.** A model that checked a record of requests against every promise. It is what [B832](832-proxy-takes-the-wrong-clock.md) left.

**How it showed.** One clock of three was an hour behind, and all nodes were restarted eight times. 266 of 26,047 `INCR`s at their plain addresses got `UNCERTAIN this token is too old`.

**Cause.** A forwarder that starts with its node has only a guess at the time. The node holds its write through the election, so the forwarder sent it again on another link.
That put the write in doubt, and it had to keep its token when that was refused.

**Fix.** A write whose token was dated by a guess stays on its link until it is answered, or until a known time bears the guess out. If it is refused, it then gets a new token. Two such runs had no `UNCERTAIN`.
To send no write until the time is known would have stopped a bare majority with one wrong clock, which never knows it.

**Test.** `dispatch.TestAWriteThatWasDatedByAGuessWaitsForItsRefusal`.

**Cost.** Until some node knows the time, a forwarder's writes do not leave a connection that is silent but not broken.
