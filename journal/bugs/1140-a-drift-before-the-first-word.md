# B1140: a drift went unnoticed if the peer had never been heard

**How it showed.** A model that tested the fix of [B1110](1110-a-drift-in-a-silence.md) restarted the drifting node while its peer was away. A hold by `PXAT` ended at once when that peer came back.

**Cause.** A peer's first frame counted for no drift.

**Fix.** It is compared with the node's own wall clock.

**Test.** `engine.TestASilentPeersClockOutlastsAnothersStepButNotItsDrift` has the case.

**Cost.** That of B1110.
