# B3093: a half-loaded library stayed

**How it showed.** A model that tested functions in release 1.2 killed a proxy during `FUNCTION LOAD REPLACE`. Some keys then ran the new code and the rest the old, for good.

**Cause.** Only the address that had the command took a change to the groups.

**Fix.** The fix of [B2040](2040-old-functions-ran-after-new.md) had already mended it: no call runs a change before every group has it, and a node at which calls wait finishes it.

**Tests.** `scripts.TestAChangeWhoseAddressDiesIsFinishedOrNeverSeen` and `scripts.TestAReadersCallHasAChangeFinished`. The protocol also has a model and [a simulation](../simulating-libraries.md).
