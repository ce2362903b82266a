# B32: four addresses with no password kept clients out, and eight kept a majority apart

Found by an independent review of `8d8a9ea`.

**How it showed.** Each address connected and reset as fast as it could, for half a second in turn. It was first seen only on a very busy machine, but the tests do not measure the machine:
held to four cores, both failed at the first try, while the same flood from one address passed. 13 of 30 logins gave up after 8 s, and two nodes of three served only after 11 s.

**Cause.** An address is seen only when its connections are accepted, by when it has filled the kernel's queue of 4,096. Those were then let in at the ration's pace, which takes 0.8 s with four cores
and 3.3 s with one. And each second the address was forgotten.

**Fix.** An address that comes 128 times more than it takes to be ignored, with no login between, is barred. What it has in the queue is reset, at an eighth of the cost to the ration,
so a full queue is gone in 0.1 to 0.4 s. And of all barred addresses only one a second is heard again, so together they can fill it no more often than one could.
At first an address was spared for good once someone had logged in from it, and an independent review flooded from four of those. Now all such addresses share a grace of 4,096 arrivals,
of which each login restores two. So together they fill the queue once.
A plain bar of 20 s was tried first. It shut out whoever shared the address, and the floods of an older test.

**Tests.** `tcp.TestWhatABarredAddressHasQueuedIsThrownOut` has a queue and a clock of its own, as have `TestFloodsFromWhereSomeoneOnceLoggedInKeepNobodyOut` and `TestALongRushThatLogsInIsNotBarred`.
`strangers.TestFourAddressesKeepClientsOut`, `strangers.TestEightAddressesKeepAMajorityApart`.

**Cost.** Until someone has logged in from it, an honest client that shares a flood's address may be reset, and waits a second more for each other hostile address. So may a rush from a new address, until its first login;
and from any address, between a flood that has used up the grace and the logins that restore it.

**What it does not cover.** Dozens of addresses, as the guarantee says: each may come 32 times a second unbarred, which adds up to the ration at about 40 for each core, and the filter holds 64.
Each login lifts the bar from its address, so a flood that shares one with a steady stream of logins is barred only between them.

**Review.** An independent review read the shared grace, and found nothing: strangers gain two arrivals for each honest login, and any login clears its own address, so a rush that logs in is not barred.
