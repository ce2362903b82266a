# The audit of feeds, databases, channels, growth and recovery

A model that wrote none of the store made this audit, and all its verdicts are model-made. No person or outside firm has reviewed it.
The promises are numbered in [audit/promises.md](../audit/promises.md). The changes to tests have [a review of their own](review-of-changed-tests.md#the-changes-since-e235098a).

## Method

The four tools of [the last audit](audit-new-features.md#method) ran again on fresh seeds, since replication has changed: a steady leader commits without the Raft library, and the log's memory is reused.
The new cases were written from the manual alone. Their clients use the proxy, plain addresses and cluster addresses, and each runs beside the old load on strings.

- **Feeds.** Every write begins by setting a seat to its own id, so the feed gives the order of them all. It must have each acknowledged write once, no refused one, and respect real time.
  Its old values must be those that callers were told, and its ids must count up by one. Every view of the seats that was taken with an id must be what the feed says up to there.
  A follower, and the file of a `tappet changes` that is killed every few seconds, must have the same entries.
- **Numbered databases.** Six of them use the same keys with no tag. Redis replays each one's transactions and scripts, and every reply must match, `DBSIZE` included.
- **Channels.** Messages are numbered. None may come twice, out of order, or from a script that failed. While no leader changes, all must come.
- **Recovery** loses three nodes of five when the other two have every write, so that the whole record must still hold.
- **An import** runs while nodes fail, and every key is then compared with its source.

As a control, a disk was rolled back together with its witness. The checks of strings, feeds and databases all failed, and `tappet changes` exited and named the gap. The check of channels has had no control.

Three of the new cases were wrong at first, and were mended before they counted. One gave `ONCE` the wrong key. In one, the audit's own relay turned away the nodes that had been given up.
One expected `top` to name a client that was not the busiest.
