# B861: a transaction that the proxy resent lost its messages

**How it showed.** Found by a model that tested the clients and connectors. A proxy briefly heard nothing from the leader of a seat, while a client sent it a transaction with a SET and a PUBLISH. The transaction succeeded and no leader changed, yet the subscriber never got the message.

**Cause.** The messages for other slots went back with the reply, for the forwarder to pass on. A retry record had none, so a reply that was fetched again had none.

**Fix.** The record keeps them, and they are relayed under an id that is derived from the token, so they go out once. If they are too long to keep, the record keeps their slots, whose subscribers are closed unless the first relay got through.

**Test.** `publishing.TestARepeatedReplyBringsItsMessagesOnce` and `TestSubscribersAreClosedIfALostReplyHadTooMuchToKeep`.

**Cost.** [The design](../delivered-or-closed.md) has the costs.
