# B38: a leader resigned for a useless suspect, and a sick one stayed

Found by an independent review of `8d8a9ea`.

**How it showed.** Seeds 140097888, 900057696, 900082334 and 900140164 missed the 5 s.

**Causes, and their fixes.**

- A stalled leader resigned for any suspect that had come since its term began, as that counts only in the next. It now does so only if those that could
  store an entry would be a quorum in the next term, and only once slow disks have had their time.
- A node that had just started reported every link as quick, and passed for a rival. It now reports none that it has not heard on.
- A leader that was sending a snapshot assumed that any rival would wait as long for it. It now does so only while none of its own links is
  stuck where a peer's is good.

**Tests.** In `sim`: `TestASuspectThatWouldNotHelpDeposesALeader`, `TestALeaderKeepsReadingBesideHungDisksAndALateSuspect`,
`TestASickLeaderStaysOnForASnapshotThatARivalWouldSendAtOnce`, `TestSeedsThatOnceMissedThe5s`.

**Cost.** The successor of a leader with one bad link may send a snapshot that is already under way.

**Review.** An independent review found no wrong answer that staying could give, as reads are confirmed and writes counted as before. A leader that hears no quorum still resigns, so the operator is still told when to vouch.
On real connections the sick leader's snapshots could keep out its successor's: see [B35](35-two-laggards.md).
