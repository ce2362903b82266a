# Why the checker trusts neither its input nor its search

## The problem

An independent review got wrong verdicts from a checker that agreed with Porcupine on three million histories. Those tests
handed it operations in memory, from a generator of ours, with small numbers. So they could not see a line being misread, a
store that starts with data, or a counter near its overflow. And "valid" had a replayer, while "invalid" had only the word of
1,800 lines of search.

## Input

Ignoring unknown fields is good manners for a protocol, and wrong for evidence: `"cond":"absent"` made a write unconditional,
and two clients who both won a seat passed. Now a line must be read whole or not at all, and one function holds operations in
memory to the same rules. The writer spells out a field that should not be there, where it used to drop it.

Jepsen has no schema, so an unknown field cannot simply be an error: failures carry all kinds of detail. But a `:fail` or an
`:info` claims nothing that a field could change, so only an `:invoke` and an `:ok` are held to a list.

## A second search

A counterexample is a few operations, but its claim is about every other write of their time too, and an outage leaves
thousands of those.

| Option | |
|---|---|
| The brute-force oracle of the tests | Limited to 64 operations, and lists starting values by the same reasoning that had just failed. Not built on. |
| A proof written by the search, and a checker for it | Each rule that narrows or prunes would need a rule of proof, so the trusted code would grow with the search. Not built. |
| Another algorithm that may err only towards "there is an order" | Chosen. |

It sweeps through time with a set of states, where the first goes depth first; and it holds numbers as ranges, where the first
lists them, so overflow is plain arithmetic. The surrounding writes start loose, and only those that an order turns out to
use are made exact. No round needs to be clever, since a round that finds no order has proved the claim whatever was loose.

It confirmed all 389 counterexamples of `go test ./check -run - -bench Sweep/garbled -benchtime 1x`. On 200,000 random claims,
true and false, it agreed with the brute-force oracle every time (`go test ./check -run SecondSearch -histories 200000`).

Within its first thousand random histories it caught a bug in the first search that three million had not: an operation that
contradicted itself on one key was blamed on another, so that the keys named were not a proof. The old tests had checked
cores on all keys.

Its cost is that states multiply with the keys of a core. A cycle through a dozen keys is found, and then not confirmed.

One mistake was caught by rereading, before any run. A state that has been through all the open moves need only try new
ones, but not if a read has just changed it.
