# B1920: each status made the engine's loop wait for its followers' work

**How it showed.** Under the load of a backend, a throwaway build logged every wait of the loop for the thread that applies followers' entries. Five nodes had 512 waits of over 0.3 ms
in one run of 12 s, some of 10 ms, and all came from one caller. A profile of CPU time shows nothing of that.

**Cause.** The loop describes the node every 50 ms. To say how forwarders should date their tokens, that asked each replica's state which times were spent, and a state may be read only once all the work aside has ended.

**Fix.** A group copies those times whenever it measures its state. A leader's copy is current, and a follower's is about half a second old at most.

**Test.** `engine.TestAStatusWaitsForNothingThatIsAppliedAside`.

**Cost.** A node that leads no group learns of a spent time up to half a second later.
