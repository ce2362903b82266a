# B806: the manual's recipe let a customer pass her limit

**How it showed.** Found by a model that tested the clients. With a limit of 2, a late release of an earlier booking let Ann buy three seats.

**Cause.** A place was named by its seat, so two bookings shared it. The recipe also confirmed a hold whose place had lapsed.

**Fix.** Each place has a new id, and the script `keep` says whether it still exists. The tester's script reads `claim` from the page but still uses `ZADD XX`, which does the same while the place lasts.

**Test.** `scripts.TestTheManualsExamplesOfModelling` runs the page, and then late and repeated steps.

**Cost.** Applications that copied the recipe should copy it again.
