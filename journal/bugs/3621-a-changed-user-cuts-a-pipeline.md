# B3621: a change of a user's rights made go-redis run a pipeline twice

**Who found it.** A model that tested real clients. Release 1.2.0 has it too.

**How it showed.** go-redis waited in a pipeline of `INCR`, `BLPOP` and `GET` at a forwarder, and an operator gave its user one more pattern. The `INCR` ran twice in 9 pipelines of 12.

**Cause.** The connection was sent away, which drops the input behind the wait. The client lacked a reply, and so resent everything.

**Fix.** A pipeline that has written gets an error for each further command first, as it does in a stop. None of those runs. The tester's script then passed.

**What is left.** A connection that also subscribes is still closed at once, since it must hear no more messages.

**Test.** `forward.TestAPipelineThatHasWrittenGetsAllItsRepliesIfItsUserChanges`.
