# B31: strangers took memory and time that their allowance did not count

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

**The elections are still open.** Strangers' share is half of what such a node gets of its core, and now and then that is still enough to make it give way.

A thread of the loop's own, which [starved.md](../starved.md) suggested, was tried too. It gave 1.2 to 1.4 under the drip, but 1.6 to 2.0 with no drip at all, so it was left out.

**Tests.** `lobby.TestWhatAGuestSendsOutOfTurnWakesNobody`, `security.TestASpareCertificateIsNeitherRefusedNorKept`; `strangers.TestStrangersPassTheirAllowanceOfMemory`, `strangers.TestStrangersWhoDripCauseElections`, which is marked.

**Cost.** Some twenty system calls each time that a guest has to wait in line. A reply that the kernel has no room for is tried again after 1 to 100 ms.

**Review.** An independent review saw the drip's test fail at its first run: the flooded node logged that it avoids leading. So its mark is back.
The first fix refused a chain with a spare certificate in it. That kept nodes apart whose `ca.crt` differed, as during a move to a new authority with a cross-signed certificate,
and would have kept all apart once a spare one expired. Such chains pass again. Reading found no race, deadlock or leak in muting.

A second review looked for a way in through the spare certificates, and found none. The first must lead from the authority, TLS proves its key with that one alone, no session is resumed, and a spare one's dates can only make the check later.

**Why the elections stay.** A starved node may be just short of giving way, so any share above none can tip it. With none, it would let in no peer and no client, since all begin as strangers.
To leave strangers' time out of the measure would keep groups where writes really do wait three times as long. A share that shrinks on a starved node would make it rarer, and logins there slower; that was not tried.
