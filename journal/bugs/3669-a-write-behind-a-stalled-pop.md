# B3669: a write behind a blocking pop was begun after a cut, when its copy had run

**Who found it.** A model that checked a record against the promises. Release 1.2.0 has it too.

**How it showed.** A node was cut off for 3.3 s. Clients had sent it a short `BLPOP` and an `INCR`, left that connection open, and resent both at another node. Then 30 of 40 ran twice.

**Cause.** A volley that stalls where no other node can be warned is *unheard*, and its rest is not begun. But only a job queue's write asked whether the node could be heard, and the pop's late null gave the `INCR` a fresh deadline.

**Fix.** An overdue wait that has input behind it asks too, and the rule holds in database 0 as well. The script now has no double, in either database.

**Cost.** After such a cut, the commands behind the wait get `NOTDONE`.

**Test.** `open.TestWriteBehindAPopRunsTwice`.
