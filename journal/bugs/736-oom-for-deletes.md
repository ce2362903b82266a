# B736: Deletes of borrowed keys work at the memory limit

A model that tested requests across groups found this. `XDEL` got `OOM`.

**Cause.** The home took every stored value for growth.

**Fix.** The draft notes which effects were made `WithoutGrowth`.

**Test.** `TestAFullLenderTakesWritesThatOnlyFreeMemory` fails without the fix.

**Cost.** None is known.
