# Where the five seconds went

## The problem

A majority must serve again within 5 s. Torture at the peak reported 4.2 to 4.6 s, and five machines that lost power during
a split took 4.3 to 5.2 s. Nobody knew why. Held to 8 cores, the first run that we made broke the promise, at 6.0 s:
`tappet torture --seed 300 --duration 3m --seats 2000000 --rate 150000` on `0fe74c3`.

We had guessed at the fence, which every node needs after a power cut; at TCP backing off after the split; and at one
leaderless group blocking a client's connection. A throwaway build that logged each step of a start, and each change of
term, showed that the first costs tenths of a second and the others are not needed to explain it. Of the 6.0 s, **5.4 passed
before the fourth node had replayed its log.** No fault was in force by then. Nor, it seems, did the split matter on the
five machines. That fault was the last of its run, and at the peak the log goes on growing for about 100 s.

## Starting

One node's directory, opened alone on six idle cores in a throwaway test:

| | State | Log | Entries to replay | Time | CPU time |
|---|---|---|---|---|---|
| Before | 295 MiB | 538 MiB | 544,000 | 3.1 s | 3.8 s |
| After | 282 MiB | 259 MiB | 111,000 | 0.75 s | 2.2 s |

- **The replay ran on one core,** and took 1.7 s. Snapshots were already loaded side by side, so each loader now goes on to
  apply its group's writes. Only changes of members are left for the replica.
- **The log was allowed twice the state's size,** to spare a disk that large values had saturated ([log.md](log.md)). Going
  back on that would trade one miss for another. Charging the log by its writes and not its bytes would have quadrupled the
  snapshots at full load too. So the allowance is half the state for as long as snapshots write under 12 MiB a second, and
  otherwise what it was. (That rate was [2 MiB for a while](direct-writes.md#snapshots).)

The price is about 1 µs an operation. In one run each of `tappet bench --duration 60s`, CPU went from 34.3 to 35.3 µs, the write
p99 from 7.5 to 7.0 ms, which is noise, and a node's disk from 734 to 409 MB.

A throwaway fault repeated the case of the five machines, on one with 14 cores: 90 s of the peak, an 11 s split, and a power
cut. The longest outage fell from 4.2 s to 2.1 s, and the start within it from 3.6 s to 1.2 s.

## Electing

The other long outages came with two nodes out on a bad network. In the simulator we measured the time without a leader, over
1,000 seeds of each case. A slow network takes 25 ms a hop and 10 ms a sync.

| Case | 99th percentile, and longest, before | After |
|---|---|---|
| Two of five are cut off, slow network | 1.72 s, 2.47 s | 0.87 s, 0.90 s |
| Three of five restart, slow network | 1.44 s, 2.35 s | 0.56 s, 0.59 s |
| Four of five return from a power cut, slow network | 1.03 s, 1.62 s | 0.62 s, 0.69 s |
| All five return from a power cut | 1.07 s, 1.21 s | 0.57 s, 0.67 s |

- **Split votes.** Followers stand 40 ms apart, which on a slow network is less than a round trip. Two then gave each other
  a pre-vote and both went on. With only three alive neither could win, and every second failure doubled the wait. Now the
  later of the two in the agreed order withdraws.
- **Loyalty to a leader that had stepped down.** The last node's fence can depose a leader that is moments old. Followers that
  had missed it ignored every candidate for 600 ms, that leader included. Now its own pre-vote tells them.

Neither touches a rule of safety: one drops a message, and the other does at once what the timeout would have done.

The first did go too far. A node that is deaf, or reaches only a minority, asks for votes for ever, and the others kept
withdrawing for it. Now they withdraw only for a rival that is fit. A throwaway scenario timed 200 seeds of each case, with
10 ms a sync, and counted the elections that took over 5 s:

| Case | Round trip | Nobody withdraws | For any rival | For a fit one |
|---|---|---|---|---|
| The leader and one more go deaf | 200 ms | 10 | 5 | 0 |
| | 300 ms | 51 | 42 | 1 |
| | 400 ms | 114 | 94 | 43 |
| All reach only one node | 300 ms | 0 | 3 | 0 |
| | 400 ms | 0 | 11 | 0 |
| Two of five are cut off | 300 ms | 24 | 0 | 0 |
| | 400 ms | 86 | 23 | 23 |

Our first measure was the last moment without a leader, and showed a mysterious 2 s after every restart. That was the group
being handed back to its preferred leader, which takes milliseconds.

## What is left

- **A start still takes time in proportion to the data,** some 2 s of CPU for the peak's. Five nodes that share eight cores need
  over 2 s. Far more data in a cell, or a write rate that leaves no bandwidth to spare, would need more than 5 s.
- **Each suspect raises a fence of its own,** since it cannot tell another's fence from a term in which it may have voted. A
  late one can spoil one election, which costs up to 0.6 s. We left that rule alone.

## A line that had died

A leader in a joint configuration used to propose the way out itself, in case a hand-over had made the library drop that. Since
then, every change of members has come to be followed by one more entry. That is proposed only once a hand-over is off, no new
one begins while the group is joint, and the library tries again after each entry. So the proposal is gone. The planted bug now
withholds that entry instead, and the same scenario catches it.
