# B2300: a node that was told to stop cut a pipeline between two pieces

A stopping node closed each connection at its next pause, and settled all its writes. If that pause lay within a pipeline, the client resent all of it at another node, and its start ran twice.
The model that cured [B2220](2220-a-tally-is-settled-too-soon.md) found this. Releases 1.0 and 1.1 also close at any pause.

**Fix.** The node holds the connection's replies back until that has sent nothing for 0.25 s. Its client is then waiting, or has sent its whole pipeline.
A connection that goes on sending for 0.5 s is closed all the same, and leaves its pieces open, as a dead node would.

To leave every connection's pieces open would have been simpler. But each planned restart would then have failed pushes of Sidekiq's, and slowed every shared counter for 12 s.

**Cost.** A client that has just written waits 0.25 s for its last reply from a node that stops. If a shared connection never pauses, pipelined writes that equal its last ones can get `UNCERTAIN`.

**Test.** `resends.TestAPipelineInPiecesWhoseNodeIsStoppedRunsOnce` failed in both of two runs before the fix.
