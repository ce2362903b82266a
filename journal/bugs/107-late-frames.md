# B107: late frames and pauses passed for a queue when a route grew

**How it showed.** Found by fresh seeds. At `ed50dd1`, 7200013095, 7200016453, 7200036734 and 7200078683 missed the 5 s just after round trips had grown to 400 ms. A new leader's appends stayed in its links for seconds.

**Cause.** A drain finds a link full if its trip is under half the longest since the baseline was last borne out. One trip of seconds was enough for that: of a frame that an earlier fault had delayed, or of a peer that had been paused.
The link then kept its baseline of 30 ms and its shut window, and was drained again and again. That is as old as [B39](39-queues-feed-themselves.md)'s fix. But the first trip on the new route had usually raised the baseline before any drain, until `d7159b8` made it wait for a second.
Late frames from a node that had died also made its link seem to work, and to crowd the node's others, so that those could not be timed.

**Fix** (`Link.Hear`). A frame that acknowledges less than has been acknowledged was overtaken, or answers one that was. It is not timed, and does not show that the link works. And a trip of over a second is forgotten if trips halve with no drain.

**Tests.** `link.TestAnOvertakenFrameIsNotTimed`, `link.TestAPauseBeforeADrainIsNotTakenForAQueue` and `sim.TestAMajorityServesThoughLateFramesFollowARouteThatGrows`. The four seeds pass at `ed50dd1` with this fix and [B108](108-a-copy-was-refused.md)'s.
Of 200 seeds of the scenario, 20 miss the 5 s at `58d8208`, 128 did before the fix, and 15 do with it. With no late frames, none did.

**What that left** (`TestLateFramesWithAnUnluckySeed`). Those 15. In the one that was traced, no link was taken for full, but two leaders gave way because writes seemed to wait longer there than at a peer.
Package `leading` still takes in the trips of overtaken frames, which may be why. One TCP connection does not reorder frames.

Seed 8500027823 is another case, at `5c4a30c` as at `8ea4910`. Its leader had just restarted, so by reading it could not tell that the late frames of four dead nodes were overtaken. They crowded its two live links, which kept a baseline of 0 for over 3 s,
and a write of 1.4 kB waited there. The leader also took a dead node for a rival, and resigned; but the seed fails without that too. It passes if those 20 frames are dropped.

**The second fix.** When [lineages went](../one-or-three.md), messages lost a byte, every seed became another run, and seed 4 of the unmarked test missed the 5 s. So did 29 of 100 sets of four seeds, which is the old rate.
In seed 4 a leader of the bare majority resigned twice, and only a dead node could have been its rival: a late frame makes its sender seem heard, with a report from before the links slowed.
Now a peer whose latest frame was overtaken, by the link's own test, is no rival (`Policy.hasRival`). Seeds 1 to 1,000 all pass. A first try, which passed over the timing of any frame sent before the last one heard,
made it worse: 89 sets of 100 failed. Seed 8500027823 is another run by now, so its case was not tried again, and may remain.

**Cost.** After a connection ends, its link is not timed until a frame of the next has been acknowledged. An even overload of very thin links cost an election with 1 seed of 100, and with none before. Nothing was run on real processes.

**Review.** An independent AI model ran 40 jumps of the round trip on real processes, half of them without the fix, and saw no difference beyond noise.
