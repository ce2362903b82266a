# B3662: TIME went back in a convoy

**How it showed.** A model that checked a record of clients' requests found it, with no fault. Scripts stamped a list in another group with `TIME`, and only some of them declared it. The stamps went back 246 times in 3,226, by up to 96 ms. No release had this.

**Cause.** Since [B3091](3091-a-key-named-by-chance-was-never-reached.md), a script that finds undeclared keys keeps its first time, unless one of its slots has kept a later one. After a lender had declined it, it could ride in a convoy.
A rider went by what the lender had said before the trip, and knew nothing of the times of those that had run before it on the same copies.

**Fix.** Each member of a convoy that is told a time passes that on to the next. It costs nothing.

**Test.** `group.TestARiderThatKeepsItsFirstTimeDoesNotGoBack`. The tester's script now finds none in 7,732.
