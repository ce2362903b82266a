# B31: strangers took memory and time that their allowance did not count

**Fixed,** in the steps below. Found by an independent review of `8d8a9ea`.

**How it showed.** 115 callers showed the peer port a node's public certificate and a second one of 15,000 empty URIs, and then stalled: they held 319 MiB of the 96 allowed.
And on a busy machine, single bytes on 500 connections to the HTTP port made a node hand groups over.

**Cause.** The lobby counts 24 bytes for each that it reads, but such a certificate parses to 80 times its size. It was ignored, and TLS kept it while it waited for proof of the key.
The single bytes were read only in turns, but each woke Go's poller, whether or not anyone was reading. No turn paid for that.

**Fix.** Once a chain has been checked, all but its first certificate are taken out of TLS's hands.
A guest that waits for a turn, or for room to write, is muted: its socket leaves the poller, and is a bare descriptor until its turn (`lobby/socket.go`).

| One node of three, on one core, under the drip | Before | After |
|---|---|---|
| Its share of the core (5% with no drip, and strangers are allowed 12.5%) | 51% | 22% |
| The same beside three busy loops | 26 to 27% | 15 to 16% |
| There, its median wait over its peers' (it gives way at 3) | 1.6 to 1.8 | 1.3 to 1.6 |

**The elections stayed open at first.** Strangers' share is half of what such a node gets of its core, and now and then that is still enough to make it give way. A later section has an attempt that was undone.

A thread of the loop's own, which [starved.md](../starved.md) suggested, was tried too. It gave 1.2 to 1.4 under the drip, but 1.6 to 2.0 with no drip at all, so it was left out.

**Tests.** `lobby.TestWhatAGuestSendsOutOfTurnWakesNobody`, `security.TestASpareCertificateIsNeitherRefusedNorKept`; `strangers.TestStrangersPassTheirAllowanceOfMemory`, `strangers.TestStrangersWhoDripCauseElections`, which is marked.

**Cost.** Some twenty system calls each time that a guest has to wait in line. A reply that the kernel has no room for is tried again after 1 to 100 ms.

**Review.** An independent review saw the drip's test fail at its first run: the flooded node logged that it avoids leading. So its mark is back.
The first fix refused a chain with a spare certificate in it. That kept nodes apart whose `ca.crt` differed, as during a move to a new authority with a cross-signed certificate,
and would have kept all apart once a spare one expired. Such chains pass again. Reading found no race, deadlock or leak in muting.

A second review looked for a way in through the spare certificates, and found none. The first must lead from the authority, TLS proves its key with that one alone, no session is resumed, and a spare one's dates can only make the check later.

## Tried and undone: strangers make way first

A node gives way once it has had a rival in five stretches of eight. The first such stretch in which its ticks were late too was made to leave it *pressed* for 5 s. The lobby then had an eighth of its time,
and an arrival from an address with no login counted eight times.

One node had a core and some busy loops, and its two peers shared another. These are single runs; with no flood there was no election.

| Busy loops: its own, and its peers' | Flood | Elections before | After |
|---|---|---|---|
| 3 and 3 | the drip | 0 in 20 s | 0 in 40 s |
| 3 and 2 | the drip | 11 in 20 s | 0 in 70 s |
| 5 and 3 | the drip | 7 in 20 s | 0 in 40 s |
| 3 and 2 | connections to all ports, from thousands of addresses | 5 in 25 s | 0 in 25 s |

**That made a worse bug.** Found by an independent AI model that tested the fix. A port has one queue in the kernel and one loop that accepts, so trusted addresses waited behind the surcharge too. Pressed, a core accepted 156 a second,
and an address is barred only from 32 a second. Twelve addresses at 28 filled the queues of the client and peer ports: every login timed out, where all took 0.06 s before, and a peer that restarted needed 7.7 s instead of 0.2.
Nor did it end after 5 s, since a starved node stays pressed even when it leads nothing. A hand-over costs far less, so all of it was undone.

**No smaller share would end it.** A starved node may be just short of giving way, so any share above none can tip it. With none, it would let in no peer and no client, since all begin as strangers.
To leave strangers' time out of the measure would keep groups where writes really do wait three times as long. So the drip's test keeps its mark.

## Strangers' time is now excused

`TestStrangersTakeNoMemoryLeadershipOrMetrics` once saw three elections in a full run, under its flood of handshakes. Its log was not kept. Three of a node's ten groups is what shedding for a mild wait does in under a second,
and on a busy machine that flood does raise the node's wait above its peers'.

We had refused to leave strangers' time out of the measure, since writes really do wait. But a node that gives way lets anyone choose its cell's leaders, and the flood can follow to the next. So the time that the lobby's turns have taken
in the last 16 ticks now counts as costly requests do: it is taken off the node's wait before that is compared with a rival's. At the strangers' full share that is 40 ms for each core, up to 160 ms.

One node had a core, and its two peers shared another. The flood of handshakes lasted 12 s. These are single runs, beside other work:

| Busy loops: its own, and its peers' | Elections before | After |
|---|---|---|
| 3 and 1; 1 and 1 | 0 | 0 |
| 2 and 0 | 11 | 0 |
| 4 and 1 | 11 | 11 |

In the last row the node's wait was already twice its peers' or more with no flood. So this is weak evidence, and the drip's test keeps its mark. `engine.TestTimeForStrangersIsExcusedOnlyWhileTheyTakeIt` covers the rule.

**Cost.** A node that is both starved and flooded keeps its groups until its wait is that much longer.

## So is the lateness that they cause

We printed the parts of the measure. With nine busy loops on its core, the drip took a node's wait from about 55 ms to as much as 133, of which only 40 to 50 were excused. Nearly all of the rise was in the lateness of its ticks.
So that lateness is now excused too, up to four times what strangers have taken. A few honest logins therefore excuse almost nothing.

With 16 busy loops on the flooded node's core and seven on each peer's, the drip caused 11 elections in two runs of five before, and none in five after.
In the two of those where we looked, the node had a rival in no stretch at all. The drip's own test has three busy loops a core, and passed four runs of four even before. Its mark is gone.
We left the loop without a thread of its own, since that raised its wait when there was no flood, as measured above.

**Test.** `engine.TestStrangersExcuseTheLatenessThatTheyCauseOnAStarvedNode`.

**Cost.** A node that is both starved and flooded can keep its groups at a wait that is longer by up to 200 ms for each core, and 800 ms at most. A group that stalls is still given up.
