# B1342: a command that panicked would end one leader after another

**Fixed.**

**How it showed.** A model that reviewed the design found it by reading. No command is known to panic, so the tests plant one.

**Cause.** Nothing recovered from a panic in a command. The leader's process ended, with all its other groups, and the client or the forwarder then sent the same request to the next leader.

**Fix.** A command changes only the leader's draft, so a batch that panics is now rolled back and answered with `ERR` ([command/panics.go](../../internal/core/command/panics.go)). A script cannot catch that.
The answer is recorded under the batch's token, as any failure is. A panic while a connection has its go closes that connection, and one in a task such as `SCAN` is answered with `UNCERTAIN`.
The node logs "a request met a bug", with the stack.

A panic in a letter or a step of a handoff is [B3763](3763-a-letter-that-panicked-ended-its-process.md). One still ends the process if it comes from applying an entry, which changes the state in a way that no rollback mends.
To serve on from there could give wrong answers. The simulator and the tests of commands never recover, so that they still fail on a panic.

**Tests.** `front.TestACommandThatPanicsIsUndoneWithItsRequest` and `TestAPanicOutsideTheStoreCostsOnlyItsConnection`.

**Cost.** Each batch takes one more savepoint and a deferred call. A connection that is closed in the middle of a command may leave that command's bytes counted against its client.
