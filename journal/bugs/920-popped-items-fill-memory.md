# B920: popped items filled the memory of an empty cluster

**Who found it.** A model that tested the fixes of scripts and of the proxy. The fix of B703 caused it.

**How it showed.** One client pushed and popped jobs of 500 kB through the proxy, on nodes of 256 MiB. After about 530 jobs and 11 s, a push got `OOM` although no key was stored.

**Cause.** A popped item was kept for 30 to 60 s, even once its reply had been delivered. So a node needed room for all that passed through its queues in that time.

**Fix.** Whoever made a token now says when it has a long reply. The Go client does so, and with it both forwarders, by the internal command `token-received`.
The record stays, so no late copy of the write can run, but the effect `Detach` takes its large value away.
The pieces of B703 lay in segments that can only be dropped whole, so a long reply is now one large value of the record. It gets there by effects that the last release applies too: a key holds it, `Attach` shares it, and the key goes.
Large values now count towards the share of a full node's memory that records may take, as the pieces did.

**What was not chosen.** To drop the oldest replies when memory is short needs no message, but it loses items just when a node is in trouble. At 25 MB/s, the ten seconds for which a forwarder may resend would fill this node anyway.

**Tests.** `group.TestAPoppedItemTakesNoMemoryOnceItIsReceived`, `dispatch.TestALongReplyToAWriteIsAcknowledged` and `open.TestPoppedItemsFillMemory`.

**Cost.** A write whose reply is over 4 KiB is followed by one more small request, for which nobody waits. `Detach` needs format level 11, so until `upgrade finish` the items are kept as before.
So are those of a client that chooses its own tokens, since it may repeat them.
