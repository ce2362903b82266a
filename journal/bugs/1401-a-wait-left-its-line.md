# B1401: a forwarded wait left its line every 10 s

**How it showed.** A model that tested queues pushed an item just as the older of two waits ended a try. At round trips of 20 ms, the younger got it in 36 cases of 100.

**Cause.** The leader forgot a waiter at its Pending, until the next try arrived.

**Fix.** The waiter stays in line for 500 ms with no request. If its turn comes, it claims its keys, and the next try takes the claim over. That try is known by its commands and its age. The younger then got none of 100.
To claim the keys at every Pending was rejected, since a queue with many idle workers would never be free.

**Test.** `group.TestAPopKeepsItsPlaceBetweenTries`.

**Cost.** If the next try never comes, a push in that moment holds up its key for 500 ms. Only the first 256 of a line keep their places.
