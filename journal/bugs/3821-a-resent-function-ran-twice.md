# B3821: a resent function with no declared key ran twice after a deploy

**How it showed.** A model that tested the latest fixes found it. An `FCALL` with no keys ran through a plain address, whose node was killed before it replied. The library was replaced by one that uses another key first, and the client resent the call. All 6 calls ran twice. No release has this bug.

**Cause.** The fix of [B3090](3090-a-keyless-function-borrows.md), in 961d0ffb, chose the call's slot by running the present code. A copy of a write is known only in the slot of its original, and the new code led to another.

**Fix.** 69fba128 undoes that fix, so a forwarder again sends every such call to slot 0. A slot that is chosen by the code cannot be kept, since the request does not say which code its original met.

**Cost.** B3090 is open again.

**Test.** `front.TestAForwarderSendsAFunctionThatDeclaresNoKeysToOneSlotWhateverItsCode`. Before the change, its call went to slot 7629 and then to 11395.
