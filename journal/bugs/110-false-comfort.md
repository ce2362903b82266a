# B110: a leader said that it commits while a write waited

**How it showed.** Found by fresh seeds: 7400002004 failed with "false comfort" at `ed50dd1`, and 8100030309 and 8100124520 at `5c4a30c`. In each, a write had waited for 1.5 s on slow disks and links, and the leader's margin still said that the group commits.

**Cause.** The leader times one entry or round at a time, and begins anew when that is answered. A request can wait for longer than any one of them. Each of these waited for a round, as a write that changes nothing does.

- In the first seed the uplink was throttled. The round that was being timed was confirmed after 1.1 s. The write's own had been asked just after it, and was timed from nothing.
- In the second the write waited for the entries before it. One of those added a voter, whom the majority now needed, and who had confirmed no round. So it waited for one again.
- In the third a bare majority took over 1.5 s to confirm a round, and committed entries meanwhile.

**Fix** (`Group.keepsWaiting`). A leader that has held any request for 1.4 s says that it cannot commit, whatever the request waits for. A first attempt timed every round, and missed the second seed.

**Tests.** `sim.TestAWriteIsLateThoughARoundWasJustConfirmed`, with a planted bug; `group.TestALeaderThatKeepsARequestWaitingDoesNotSayThatItCommits`; `sim.TestASeedInWhichALeaderIsLateToSayThatAWriteWaits`.

**Cost.** A new leader that has held requests through a long election says that it commits only once it has answered them. Over 2,000 seeds, leaders said that they cannot commit 1.3% more often.
Gossip carries the word, so 87 of those seeds became other runs.

**Review.** An independent AI model found no new false alarm at round trips of up to 400 ms, syncs of up to 500 ms, or with deep pipelines and large values.
