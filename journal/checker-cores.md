# What a counterexample is, and how it is found

## The problem

"No order exists" is no help with a million operations. Deleting operations while the rest stays invalid does not work
either: delete a write, and its readers become a contradiction that was never in the history.

## Weaken, do not delete

An operation that leaves the core becomes optional, and keys may start with anything. Then every order of the history is
an order of the core's problem, so a core is a proof, and it can be checked alone.

The same idea gives the verdict. To prove that there is no order a search must try them all, which it cannot do for a long
history. So where the search gets stuck, we try windows of 4, 16, 64... operations around that point, first on the keys
that were in the way.

Keys that may start with anything may also have an expiry that we cannot see. Allowing that everywhere would excuse a
counter that runs backwards: it could have expired, and been rebuilt by old unanswered increments. So only keys that the
history ever gives an expiry get one.

## Three things that went wrong

**A stand-in for "any number".** After an increment whose result nobody saw, an arbitrary start was a symbol that
passed every "differs" test and could later become any number. That is sound but loose, and we knew it. History 669,384
of `go test ./check -run Porcupine -histories 1000000` showed a core with one operation too many. Starts are now listed
exactly: the numbers that are tested for, less every sum of unseen increments. The code got shorter.

**Torn reads would not shrink.** In a sweep of seat workloads with one answer falsified (now
`go test ./check -run - -bench Sweep/garbled -benchtime 1x`), 11 of 200 had a verdict but no minimal core after 3 s; one core
still had 28,571 operations. Printing each attempt showed that even 16 operations on two keys could not be decided, because
of the other writes of their time, each optional and each with values of its own.

- Proving minimality only on the keys that matter, with one try on all keys, left 4 of 200.
- Making one value of all that the core does not test for helped little. The writes became alike, but the search still
  told apart which of them it had used up.
- Also letting those writes repeat freely, a handful on each key, leaves nothing to use up. With
  that 1 of 200 was unshrunk after 2 s, and without it 5. It has since been [deleted](checker-shapes.md#two-of-the-three-were-deleted).

**The wrong two operations.** For a stale read, halving the list kept an innocent read of the new value and dropped the
write. That is just as minimal, and harder to understand. Reads are now weakened first.

What is said of a core has [a page of its own](checker-explanations.md).
