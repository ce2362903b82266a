# B540: the last groups of a leader with a thin uplink crawled for seconds

**Fixed.** It cost only time, and we never saw it break the 5 s.

**How it showed.** We played each episode of CI's torture by itself, and noted its longest outage. The three that throttle a node's uplink stood out.
In 251 plays their outages reached 4.0 s, and CI plays them four times in each run.

**Cause.** A leader whose links carry far less than a rival's resigned a group only once that group had stalled, which means that one entry has waited for 1.2 s.
Each group that went left more of the link to the others. The last ones could then commit just often enough not to stall, while a new write waited behind several such commits.
In one trace a group's writes had waited for 3.1 s when it was given up, though the node had begun to rest 1.8 s earlier. The election came after that.

**Fix.** A node that is resting has been found wanting already. It now resigns such a group after 0.5 s. It still needs a rival whose links carry three times as much.

We ran both builds side by side on the same eight busy cores, and took the longest outage of each play.

| Episode | Plays before, and after | Median before | Median after | Worst before | Worst after |
|---|---|---|---|---|---|
| 16 kB/s, beside a rollback and delays | 47, 45 | 2.5 s | 1.9 s | 3.5 s | 2.5 s |
| 32 kB/s, beside lost replies | 25, 24 | 2.7 s | 1.9 s | 3.5 s | 2.5 s |
| 16 kB/s, beside a drifting clock | 22, 24 | 2.2 s | 1.9 s | 2.9 s | 2.6 s |

We had first guessed that a hand-over was stuck in the thin link. Only one of the eight worst traces had a hand-over from the throttled node.

**Test.** `leading.TestANodeThatHasGivenWayLetsNoGroupCrawlOverItsThinLinks`.
