# B3016: an item was dropped because its key had got another type

**Who found it.** The specification admitted it, and a model that tested the proxy showed it.

**How it showed.** A worker's `BLPOP` took a job while the proxy paused, and the worker hung up. Another client emptied the list and set its key to a string. The job was then under no key, and only the proxy's log said so.

**Cause.** The push that gives an item back failed with `WRONGTYPE`, which ended the errand, and with it any further pushes of the same pop.

**Fix.** Such a push goes to `tappet:undelivered:list:KEY`, or the same with `zset`, in the same database and with the life that the key had. The log names that key.
The metric `tappet_pops_undelivered_total` counts these, and every item that has to be dropped, and raises the alert `TappetItemsUndelivered`.

**Options.** To write the item to the log would put users' data where it does not belong, and a proxy's log may not be kept. One key for all such items would hide where each came from.

**Cost.** A key appears that no client wrote. It stays until somebody removes it, unless the original had an expiry.

**What is left.** The push runs under the client's login. So the item of a user who may pop but not push, or who may not write that other key, is still dropped, now with the alert.
To push with more rights than the client has needs the group to do it from its own record, since a proxy has no login of its own.

**Test.** `queues.TestAnItemWhoseKeyHasGotAnotherTypeIsKeptAside`. It failed before the fix, and the tester's script now passes.
