# B2364: a late reply ended the doubt about the rest of its pipeline

A model that tried to break the tallies froze three of five nodes for 1.5 s, under go-redis pipelines with a timeout of 1.1 or 1.5 s. The end of some pipelines ran twice. No release has tallies, and without them all such writes run twice.

**Cause.** The node had answered the start of the pipeline before it froze. When it woke, it saw that the client had left, and no longer vouched for the pipeline. But its next reply took the volley for that of a shared connection, whose answered writes are let go as they come. That step also cleared the doubt about the unanswered ones. They were settled 0.35 s later, while their copies were still asking, and the node then vouched.

Our first guess was that the waking node replied by a stale clock, before it had seen the end of the connection. To count unacknowledged replies as owed there changed nothing. A trace of each write, doubt and word then showed the cause.

**Fix.** The doubt lasts until all the writes that it was about have been answered.

**Cost.** None.

**Test.** `patience.TestAllOfAPipelineStaysDoubtedWhileItIsAnswered`.
