# B1932: a blocking pop lost its items if its client left in the middle of a large reply

**How it showed.** A worker on a narrow connection read the first 1,000 bytes of a job of 1 MB, and hung up. The job was gone. This had been counted as part of [B1821](1821-a-reply-is-lost-on-its-way.md).

**Cause.** A reply was given back only if none of it had been written.

**Fix.** It is given back unless the kernel has taken its last byte. Until then no client can have it whole, and part of a reply is no reply.
To give back only the items that had not left was rejected, since a library discards the earlier ones with the torn reply.

**Cost.** If the kernel does not take all of a pop's reply at once, its connection keeps a copy of the items until it has. A program that acts on part of a reply may see an item that another worker then gets.

**Test.** `queues.TestALargeReplyThatIsCutShortGivesItsItemsBack`.
