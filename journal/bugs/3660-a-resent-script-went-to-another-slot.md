# B3660: a resent script with no keys went to another slot, and ran twice

**How it showed.** A model that checked a record of clients' requests found it, also in release 1.2.0. A script declared no keys, and named its first one by `math.random` or `TIME`. When its client resent it, 8 of 8 copies ran after a node's death, and 7 of 8 at the same proxy.

**Cause.** An address finds such a script's slot by running it up to its first key. The copy drew anew, and so got another slot. A copy is known only in the slot of its original.

**Fix.** If a write has drawn or asked for the time in that run, its slot is found by [a second run](../../internal/core/command/slotless.go) with a fixed time and fixed draws. [B3820](3820-a-script-with-a-deadline-borrowed-its-key.md) added a second such time.

The tester suggested a slot that depends on the request's bytes alone. But most scripts that ask for the time then use a fixed key, and would have had to borrow it.

**Cost.** Such a script runs once more up to its first key. If `TIME` does name that key, the script now borrows it, so it fails on one of over 4 MiB, and must declare that.

**Test.** `script.TestAWriteThatDeclaresNoKeysAlwaysGoesToOneSlot`. The tester's script passes for both of its faults.
