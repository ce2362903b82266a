# Saying why, and only what is so

## The problem

A minimal core still left people to work out what was wrong with it, so we added an account: a name, an argument and a guilty operation. It was
kept apart from the proof, and so we let it guess. It saw the core and half a dozen operations around it, and told the first story that fitted.

An independent review planted faults of known kinds. 294 of 2,226 lost increments were "applied twice". The list `[2 20]` held 2 "more than once".
A value that nobody wrote was a "stale read". A wrong explanation under a right verdict sends its reader after the wrong bug.

## Options

| | |
|---|---|
| Mend each case | Each false sentence had the same cause: "nothing else could have" was said after looking at a sample. Not built. |
| Undo the suspected fault, and ask the search whether the history is then valid | It costs a search for each guess, and fails whenever the fault struck twice. Not built. |
| Give the accounts every write of the core's keys, and two tests to build on | Chosen. |

The tests are that one write alone can have left what an operation found, and that an operation cannot have come after some write. A stale read is the
second against the clock, a torn write is both within one operation, and a cycle is a chain of them. A core of two operations needs
neither, since the proof already says that no other write reconciles them. A list counts only if it can be cut into appends in exactly one way.

## What cannot be known

We had thought that later reads tell a lost write from a stale read. They do not: a replica can stay stale. Only a write that builds on the old state shows a loss.
Nor does a value that comes back show a write applied twice, and in a count that goes both ways any fault can look like any other. So names now say what
clients saw, and those cases get a weaker name or none.

A hold of ten minutes that a failover loses after two seconds has not expired, so that name depends on which half of its time it vanished in.

Of 5,000 small histories with faults planted at random, 2,655 were invalid (`go test ./check -run Misnamed -v`):

| Planted | Its own name | Stale read | Cycle or contradiction | Another |
|---|---|---|---|---|
| stale read | 573 | | 52 | 0 |
| lost write | 74 | 253 | 47 | 0 |
| applied twice | 455 | 0 | 150 | 0 |
| torn write | 273 | 100 | 37 | 0 |
| early expiry | 39 | 0 | 0 | 0 |
| garbage | 602 | 0 | 0 | 0 |

## Drawing it

Arrows drawn between the bars of a cycle were a tangle, since its operations all overlap. Now its rows are in the order of the cycle. A core of hundreds
was shown by its last forty, which nobody could read. Now the argument comes first, with the operations that it mentions, and the rest are folded.
