# B1110: a clock that drifted while its peer was away still voted twice

**How it showed.** A model that tested the fix of [B1065](1065-a-drifting-clock-voted-twice.md) found it. One node of three was down, and another was paused, cut off or stopped while the leader's clock gained 10% for 40 s. A hold by `PXAT` then ended at once.

**Cause.** Any move of 250 ms between two frames was taken for a clock being set, however far apart the frames were. The drifts of all peers were also added into one sum, where they could cancel.

**Fix.** A move is a step only between two timed frames within a second of each other. Any other counts as drift, for each peer by itself.

**Test.** `engine.TestASilentPeersClockOutlastsAnothersStepButNotItsDrift` has three new cases that fail without the fix. Its frames are now timed, as a live peer's are. The tester's script passes in all three forms.

**Cost.** If a node comes back with a wrong clock while another is down, the time is disputed, where that clock used to be outvoted.
