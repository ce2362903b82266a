# B2043: a pop takes its item, and its client never sees that

**How it shows.** A worker polls with `LPOP`, and the group stalls. The worker times out, or gets `UNCERTAIN`, and the pop then commits. Its job is gone, as it would be on Redis.
A blocking pop [gives its item back](../../spec/giving_back.md), but not beyond [the limits there](../../spec/giving_back.md#limits).

**Why it is open.** It breaks no promise, and [to give the item back would](../incurable.md#b2043-a-pop-that-cannot-block-takes-its-item-unseen). It is listed because a user loses a job all the same.

**Test.** `queues.TestAPopThatCannotBlockLosesNoItem` is marked.
