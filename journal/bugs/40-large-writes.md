# B40: one large write on thin links was never stored, and stopped other groups

**How it showed.** A write that needed 1.8 s on every link caused 200 elections, and other groups stopped for 17 s. Three sound nodes stopped for 5.7 s after large entries.

**Cause.** The entry was one frame, with every group's heartbeats behind it. And its leader compared its full links with its peers' idle ones, so it always had a rival. It resigned, and the next did the same.

## Fix

Entries go in pieces, and groups take turns ([B39](39-queues-feed-themselves.md)). So reports are always fresh, and what is left is to compare like with like (`leading/load.go`):

- **Padding.** A leader whose entries wait for links that it needs reports what those have in flight. Every 800 ms its peers send each other six times that, behind all else, and for three horizons at most.
  If their links are as thin, they report the same round trips, and nobody moves. If not, the leader has a rival within a second. This replaces a guess by a measurement, which was not safe while queues had no bound.
- **Rates.** A full link's queue is short, so on a slow network its round trip is not three times a rival's. A stalled leader also resigns for a rival whose links have been seen to carry three times as much.
- **Three seconds.** While its entries move, a group's wait is not held against its leader, for up to 3 s without a commit. Then a leader that a majority could do without resigns, and the entry is thrown away:
  the rest of the 5 s is for the election. One that is needed waits for as long as it takes.
- **Refusal.** Once an entry has been crossing for as long as a request may wait, the cell answers `TRYAGAIN`, with that reason, for 9 s to writes that those links would not carry in a second.
  Those under 16 KiB pass, and so does a repeat that its token's record answers. Otherwise a retry would stop the group again at once: for 29 s of 30, when we tried.

Five nodes with even links, and a client that retries 400 kB for 30 s, in the simulator (measured while refusal still began only with a resignation):

| It needs | Before: stored; other groups stop for; elections | After |
|---|---|---|
| 1 s | yes; 1.0 s; 0 | yes; 0.2 s; 0 |
| 1.8 s | no; 8.1 s; 124 | yes; 0.2 s; 0 |
| 2.5 s | no; 9.7 s; 120 | yes, but `UNCERTAIN`; 0.2 s; 0 |
| 4 s | no; 8.1 s; 130 | no: `UNCERTAIN`, and then `TRYAGAIN`; 0.2 s; 3 |
| 10 s | no; 6.5 s; 114 | the same; 0.3 s; 3 |

## Tests

In `sim`: `TestOneLargeWriteThatIsRetriedStopsNoGroup`, `TestThreeSoundNodesServeAfterLargeEntries` and `TestScenariosHoldWithOtherSeeds` (the reproductions), `TestAWriteThatNoLinkCanCarryIsRefused` and
`TestALeaderWithAThinUplinkGivesWayOnASlowNetwork`. The earlier scenarios of congestion are unchanged. `group.TestAWriteThatIsTooLargeIsRefusedUnlessItIsARepeat`, and on real processes `slow.TestALargeWriteOnEvenlyThinLinks`.
In the review's `large` mode, where the write needs 2.1 s and is resent with no token, there was no election; its group stopped for 2.5 s, and another for 1.1 s.

## Cost

Padding: up to 768 KiB on each link in 800 ms, while some leader waits for full links. Where all links share one bottleneck, it slows the write that caused it.
The group of a write that cannot be carried stops for over 3 s, about every 12 s while the write is retried. Before, it stopped for 1.7 to 3.3 s, and the others for longer. After links are mended, large writes may be refused for up to 10 s.

## Limits

- The first attempt at a write that needs over 2 s gets `UNCERTAIN`: nothing tells beforehand how long it will take.
- Two lost nodes' groups may both fall to the one node that has their large entries. At 400 kB each and 200 kB/s, it then needs 4 s to send them, after 0.7 s for the election; with headers and the commit, that has taken 5.2 s.
  Only throwing an entry away would be quicker, and no majority can. The old form of `TestALargeProbe…` counts from 1.7 s before the failure, so it would fail whenever that happens; it did with none of 40 seeds.
- On links that are both far and thin, padding may open its window too late to show that they are even. No scenario has that.
