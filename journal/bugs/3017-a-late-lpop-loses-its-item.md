# B3017: an LPOP committed after its client had left

**Who found it.** A model that tested the proxy showed it. It was the first case of [B2043](2043-a-pop-takes-its-item-unseen.md).

**How it showed.** The proxy heard no node for 1.8 s. A client's `LPOP` timed out after 1 s, and its resend got `UNCERTAIN`. The job was then with no client and in no list.

**Cause.** Only blocking pops were given back.

**Fix.** Every pop is, at all three kinds of address. A forwarder joins a pipeline's pops into one batch, so it now settles any batch in doubt that has one, and the leader tells the life of each pop that is a request of its own.
The reply of a blocking pop used to end its write to the socket. That would have cost a system call for each `LPOP` of a pipeline, so a write now notes where each such reply ends.

**Cost.** A program that discards an item with `LPOP`, and hangs up without the reply, may see that item again. Each key that is popped from has a trail of about 80 bytes for two minutes. [The decision](../giving-back-any-pop.md) has the figures.

**Tests.** `queues.TestAPopThatCannotBlockLosesNoItem`, which was marked, `queues.TestThePopsOfAPipelineComeBackInTheirOrder` and `command.TestAPopThatCannotBlockIsGivenBackWithItsKeysLife`.
