# B1032: a resent read hid the refusal of the write beside it

**How it showed.** A model that tested the forwarder gave redis-py a timeout of 3 s, and sent `GET` and `INCR` in a stall of 14 s. Of 30 increments, 22 ran twice.

**Cause.** The copy of the write was refused, but the read waited again. The client retried until its pauses were too long for a copy to be recognised.

**Fix.** If a client gives up on writes, its unanswered reads are noted too, and their copies are refused. So its first retry ends at once.

**Test.** `forward.TestTheReadsOfAResentPipelineDoNotHoldUpItsError`.

**Cost.** For 3 s, an equal read from the same address and user can get one needless error.
