# How the checker searches

## The problem

One key with 200 clients and 5% unknown outcomes has to end in a verdict. Porcupine, a good Wing-Gong and Lowe search,
stops finishing at about 20 clients ([figures](../check/README.md#beside-porcupine)). Two things make ours harder still.
An outage leaves thousands of operations pending on a hot key. And parties and coach reads tie 64 keys together, so keys
cannot be checked one by one.

## Depth first, over all linked keys

An earlier prototype swept through time, keeping every state that the key could be in, with one bit for each of up to 320
pending operations. It was fast on one key. We did not build on it, for reasons argued and not measured: 320 bits do not
cover an outage; the states of 64 keys multiply; and it produced no order to verify, which is how it once passed an
invalid history (now a transcript in `check/testdata/transcripts/registers`).

Merging the orders of single keys was also rejected unbuilt. Each key picks its own moment for a read that found it
absent, so the merge can fail on a valid history, and the joint search is needed anyway.

So there is one depth-first search, with one state that it changes and undoes. A valid history needs only one path, so
the work goes into not taking wrong turns. What is proved is kept apart from what is guessed:

- `narrow.go` and `obstacle.go` rule moves out. They must be sound, or a valid history is called invalid.
- `suggest.go` picks the first move. It can be wrong at no cost but time.
- `alternatives.go` lists the rest, only when backtracking.
- No bug in any of them can pass a history, because the replayer has the last word.

## What each part is worth

We switched off one part at a time and ran the 13 workloads of `go test ./check -run LargeHistories` (valid, then with a
stale read), each for up to 15 s on one core.

| Without | Passed | Failed |
|---|---|---|
| nothing | 13 | |
| narrowing | 9 | register, counter, anything, counter-outage |
| obstacles | 8 | register, anything, register-outage, coach, coach-outage |
| suggestions | 12 | coach-outage |

The last row was a surprise. Once moves that doom another operation are ruled out, nearly any move that is left will do.

## Wrong turns with several keys

Those workloads passed at the first attempt, so we looked for harsher ones: seat workloads of random shape, now
`go test ./check -run - -bench Sweep -benchtime 1x`. The counts are of histories undecided after 3 s, on a busy machine, from
an early form of that sweep, so a difference of one or two is noise.

When a seat changes hands several times within an outage, only the coach reads say in what order.

| Before a write, first... | Undecided of 300 |
|---|---|
| do the coach reads that want the seat as it is | 8 |
| that, and head for the coach read nearest to the present state | 9 |
| that, and look for a deadlock: would the new value's readers wait for something that it shuts out? | 3 |
| only look for the deadlock | 1 |

We had expected the nearest read to recover the true order. It did nothing, and the first rule did harm. Only the deadlock
test stayed.

The next guess was that backtracking wastes its time on keys that have no part in the dead end.

| Backtracking | Undecided of 900 |
|---|---|
| plain | 16 |
| jumping over forks on other keys | 13 |
| jumping, and at first leaving unknown writes out of the alternatives | 8 |
| only leaving them out | 7 |

The real waste was trying thousands of old unanswered writes at every fork on the way back. Jumping was deleted. The
remaining 7 all have coach reads, an outage and holds of 1 ms.

## Can the tests see a wrong reduction?

We planted eight bugs, one at a time, and ran `go test ./check -run Porcupine -histories 400000`. All were caught.

| Bug | Caught at history |
|---|---|
| a value counts as junk one tick early | 2 |
| absence is taken never to recur through expiry | 16 |
| a key that an operation waits for is not opened | 18 |
| a tie counts as too late | 22 |
| a state is skipped although it has more unknown writes left | 73 |
| an incomplete run is taken as a proof | 4,501 |
| writes that stand for many can happen only once (since deleted) | 13,736 |
| of two like writes, the one with the later deadline is used | 45,392 |

The last is beyond the 20,000 of an ordinary test run. After changing the search, run a million.
