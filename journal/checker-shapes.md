# Shapes that going depth first cannot decide

## The problem

The search lives on values that are written once. Three ordinary tests have none, or too few, and it gave up on all of them:
Jepsen's register of five values, a stock count, and `MSET`, `MGET` and `DEL` on a few keys.

Since a replayer verifies every order and a second search every core, a method for one shape may be as rough as it likes. Each
ran only after the depth-first search had run out of effort. We built three, and [kept one](#two-of-the-three-were-deleted). The counts here are
of a benchmark that fixed each shape's settings, on a machine with a load average of 30 to 130.

| Decided in 10 s | Before | After |
|---|---|---|
| five values, with stale reads | 14 of 24 | 99 of 100 |
| stock | 0 of 3 | 97 of 100 |
| several keys, a correct store | 0 of 3 | 95 of 100 |

Our first generator of stale reads was too kind: the old search decided 21 of 24, because faults came before there were unanswered
writes to excuse them. They now begin halfway.

## Five values: prices

With few clients there are few states, but each can be reached with any subset of the unanswered writes used up. The depth-first
search spends those at the first difficulty, and learns thousands of operations later that it needed them.

Keeping, for each state, every way of spending that no other beats would be exact, but the ways multiply; we did not build it.
Instead each kind of write gets a price, and a sweep keeps only the cheapest way to each state. Kinds that it overdraws get dearer.
If the cheapest order ever costs more than all the writes together, there is none, whatever the prices were. So they are a proof that
needs no trust, and the second search checks it with one more number in each state.

The sweep at first had no bound on its states, and histories with 50 clients that used to take 2 s became inconclusive.
A benchmark with more clients showed it.

## A stock count: detours in the past

An order is a walk on a line. The trouble with walking lazily, deadline by deadline, is to have left something behind. But a detour
that returns to where it began disturbs nothing, so it can be put in afterwards, at the last time that the walk came near.

What remains is whether to detour or really go. One history with 1,460 unanswered increments, about half of them real:

| Choosing by | Left over at the end | Steps that found none in time |
|---|---|---|
| the steps that no answered write can take | 466 | 1 |
| the same, counting those of the way back too | 5 | 689 |
| the first, and a tenth for each step | 555 | 0 |

We had expected looking ahead to the way back to help. The walks that we looked at fail within their first thousand operations, before
there is anything to spare.

## Several keys: repair

Working out which operation must precede which, from the reads of several keys, halves the intervals (770 to 392 µs on average). Giving
those edges to the depth-first search did nothing: it stuck at operation 347 of 20,000. Deletes look alike, and which one explains a read of
nothing shows only much later.

Putting each operation in the middle of its interval gives nearly an order, though, and moving one operation at a time mends almost
all of the rest in about six moves an operation. All the difficulty was in a few spots in each 100,000.

| At a spot that will not mend | Result |
|---|---|
| only make its test heavier | 2 of 3 histories of 20,000 in 5 s |
| and hold operations to the edges that were worked out | 0 of 3: nothing can move |
| or count a broken edge as a cost | 2 of 4 of 100,000 in 14 s |
| start the 200 operations around it afresh | 3 of 3 of 20,000, but no better at 100,000 |
| anneal them, for longer each time | 2 of 20 of 100,000 in 10 s |
| anneal a longer stretch each time | 95 of 100 |

We spent most of the time on the wrong question, how to search the stretch harder. The hint was that 100 clients were hardly easier than
200, and that one spot had been annealed 21 times: what was wrong lay outside the stretch.

## Two of the three were deleted

An independent review changed one setting at a time. The stock count was decided 0 times in 12 with no unknown outcomes, with a first `set`, or with
steps of 2; the walk lived on unanswered increments, so a healthier store was harder to check. Several keys fell to 0 of 12 with 1% unknown.
We had tuned each method to its target, and the target was one point.

So the benchmark now draws every setting at random (`go test ./check -run - -bench 'HardShapes/(several|stock)' -benchtime 1x -v -seeds 60`, load average 10 to 20).

| Decided in 10 s, of 60 | With the special search | Without | Its lines |
|---|---|---|---|
| stock, a correct store | 40 | 36 | 212 |
| stock, faulty | 24 | 23 | |
| several keys, a correct store | 44 | 30 | 664 |
| several keys, faulty | 48 | 43 | |

The walk bought next to nothing. The repair did buy something: of correct stores with 50 or 200 clients, it decided 20 of 29 where the plain search decides 4. But a quarter of the
correct ones stayed undecided with it, and it took eight tuned constants. The booking load never needs it.
We took the loss. Prices stay, since they decide 99 of 100 of what Jepsen's users really run.

We then switched off other parts, one at a time, against `-bench Sweep`, the hard shapes and the large histories.

| Without | | |
|---|---|---|
| blurring a core's surroundings | 3 of 600 undecided in 3 s, not 2; 7 cores unshrunk, not 2 | deleted: it was also unsound, giving merged writes the deadline of the earliest |
| skipping a move that wipes out an unseen write; a bound from a counter's next number | no verdict changed | deleted |
| runs of values as one tenure | no verdict changed, but 14 cores unshrunk, not 7 | kept |
| keeping operations out of tenures | 7 undecided, not 3 | kept |
| starting a counted core from where unanswered writes were spent | no verdict changed, but cores of 600 to 2,800 operations, not 11 to 200 | deleted, and put back |
