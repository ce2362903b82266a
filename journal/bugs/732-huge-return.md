# B732: Owed expiries no longer swell a Return

A model that tested requests across groups found this. One small `MSET` logged an entry of 100 MB.

**Cause.** The Return had to report expired values that nobody had weighed.

**Fix.** The Lend reports them first, about 4 MiB at a time. Merely to weigh them would miss the rest of their parties.

**Test.** `TestExpiriesThatAreOwedDoNotSwellAReturn` fails without the fix.

**Cost.** Such a request waits for those reports, and may get `TRYAGAIN`.
