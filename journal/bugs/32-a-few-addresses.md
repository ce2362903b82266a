# B32: four addresses with no password kept clients out, and eight kept a majority apart

**How it showed.** Each address connected and reset as fast as it could, for half a second in turn. It was first seen only on a very busy machine, but the tests do not measure the machine:
held to four cores, both failed at the first try, while the same flood from one address passed. 13 of 30 logins gave up after 8 s, and two nodes of three served only after 11 s.

**Cause.** An address is seen only when its connections are accepted, by when it has filled the kernel's queue of 4,096. Those were then let in at the ration's pace, which takes 0.8 s with four cores
and 3.3 s with one. And each second the address was forgotten.

**Fix.** An address that comes 128 times more than it takes to be ignored, and from which nobody has logged in, is barred for 20 s. The kernel drops its SYNs, and what it has
in the queue is reset at an eighth of the cost to the ration. So filling the queue once costs a port about 670 connections of its ration in 20 s, where it cost 4,096 in one.

**Tests.** `tcp.TestWhatABarredAddressHasQueuedIsThrownOut` has a queue and a clock of its own. `strangers.TestFourAddressesKeepClientsOut`, `strangers.TestEightAddressesKeepAMajorityApart`.

**Cost.** An honest client that shares a flood's address, from which nobody has yet logged in, may wait 20 s at a time. A rush from a new address may have connections reset until its first login, which ends the bar.

**What it does not cover.** Dozens of addresses, as the guarantee says: by the figures above, about 35 for each core. And addresses from which someone has logged in are treated as before.
