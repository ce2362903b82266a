# B762. `restore` closed a live group after an interrupted `recover`

**Found by:** a model that tested the operator's tools.

**How it showed.** `tappet status` advised a restore, which closed group 1 and failed. Nothing opened it again.

**Cause.** The restore took any closed group for a sign that it had begun itself.

**Fix.** It asks every group which backup it is closed for before it closes any. A group whose refill is over can be restored once it is empty. The advice names `recover` too.

**Test:** `TestARestoreClosesNothingWhileAGroupIsBeingRefilled`.

**Cost.** A restore makes one more request of each group.
