# B124: hand-overs made holds end late

**How it showed.** Found by an independent AI model that tested the core. Each of 60 groups had one hold and no other writes, while five nodes were replaced by five new ones, with no fault. Seven holds ended over 1 s late, the worst by 3 s. None ended early.

**Cause.** A new leader carries on from the last stamp in the log, and a group with no writes is stamped only every 500 ms. So a hand-over of a few milliseconds lost up to 500 ms, and the losses added up.

**The first fix,** which the last section replaced. A leader with holds and nothing in flight stamps the time first, if round trips are under 20 ms and syncs under 10. In the reproducing script no hold is now over 0.5 s late.

**Test.** `sim.TestHandOversDoNotLengthenAHold`.

**Cost.** One more entry: 4 ms in the first row below.

That left the bug open on slower disks and farther links.

**Tried.** To stamp always. The successor must have synced that entry before it stands, and clients wait meanwhile. This is the mean time with no leader that serves, over 20 simulated hand-overs of an idle group with a hold:

| Sync | Round trip | Never stamped | Always | As now |
|---|---|---|---|---|
| 1 ms | 2 ms | 13 ms | 17 ms | 17 ms |
| 1 ms | 100 ms | 259 ms | 363 ms | 259 ms |
| 100 ms | 100 ms | 471 ms | 600 ms | 471 ms |
| 200 ms | 400 ms | 2.04 s | 2.21 s | 2.04 s |
| 350 ms | 100 ms | 1.13 s | 1.19 s | 1.13 s |

In the last row the slowest hand-over took 2.9 s instead of 1.5. A hold that ends late is the lesser harm.

**Review.** An independent AI model ran 56 rounds of hand-overs through kills, pauses and slow disks. None of 2,161 holds ended early, and sick leaders gave way as soon as before.
It found one more cost: a leader that is told to stop just as its inbound links fail is replaced by an election, in 0.9 s, where its hand-over took 0.05.

## The second fix

The successor knows what the stamp would have said. It had the last entry some time ago by its own monotonic clock, so at least that much time has passed since that entry was made (`Replica.Lull`).
Every new leader of a group with holds now adds that time, up to the 500 ms after which a stamp was due. The stamp before a hand-over is gone, with its special case for quick links.

No hold can end early by this, since log time still gains no more than real time has. Nor can a leader's time be ahead of one that an earlier leader has shown to a reader.
That leader answered only after its first entry was committed, so its successors count from their copy of that entry at the earliest.

**Test.** `sim.TestHandOversOnFarLinksDoNotLengthenAHold`, which was marked.

**Cost.** An outage now lengthens a hold by up to 500 ms less. A hand-over needs one entry fewer.
