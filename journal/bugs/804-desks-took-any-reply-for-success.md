# B804: the Node and Python desks took any truthy reply for success

**How it showed.** Found by a model that tested the clients. With `stringNumbers`, or a client for asyncio, two buyers each bought one seat.

**Cause.** `"0"` and a coroutine are both true.

**Fix.** A write must get 0 or 1, which in Node may be text, and a read must get a string or nothing. Anything else is Unknown. The Python desk refuses a client for asyncio.

**Test.** The packages' own tests, which `plain.TestTheBookingPackagesForNodeAndPython` runs.

**Cost.** None.
