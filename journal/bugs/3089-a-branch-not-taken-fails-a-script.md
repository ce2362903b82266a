# B3089: a branch that was not taken failed a script

**How it showed.** A model that tested scripts showed it on release 1.2.0. A script that read one short undeclared key always got the error about 4 MiB, because the home also borrowed a large key of a branch that the script did not take.

**Cause.** A run goes on past the first key that it lacks, as if that were absent, so that one round can borrow most of what it needs. The keys that it then comes to were treated as needed. So such a key also failed the script if it was a feed's stream, was crowded, or lay in a group that was down.

**Fix.** Those keys are now marked as [guesses](../../internal/core/command/guesses.go). If a lender refuses, or only guesses have been missing for 700 ms, the request drops the guesses of that lender and starts again. It borrows a dropped key only once a run comes to it first.

The tester suggested borrowing only the first key of each round from then on. That would have put a script with over 64 undeclared keys past the limit on rounds, wherever they lay. It can still happen if over 64 of them lie in the very group that refused, since a refusal does not say which key was too large.

**Cost.** Such a script takes one more round, and its lender has first weighed the large key in vain. Other scripts pay nothing.

**Test.** `group.TestAScriptDoesNotFailForAKeyOfABranchThatItDoesNotTake`.
