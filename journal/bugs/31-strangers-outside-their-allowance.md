# B31: strangers took memory and time that their allowance did not count

**How it showed.** 115 callers showed the peer port a node's public certificate and a second one of 15,000 empty URIs, and then stalled: they held 319 MiB of the 96 allowed.
And on a busy machine, single bytes on 500 connections to the HTTP port made a node hand groups over.

**Cause.** The lobby counts 24 bytes for each that it reads, but such a certificate parses to 80 times its size. It was ignored, and TLS kept it while it waited for proof of the key.
The single bytes were read only in turns, but each woke Go's poller, whether or not anyone was reading. No turn paid for that.

**Fix.** A chain is refused at once if any of it does not lead from the authority, and a node leaves such certificates out of what it shows.
A guest that waits for a turn, or for room to write, is muted: its socket leaves the poller, and is a bare descriptor until its turn (`lobby/socket.go`).

| One node of three, on one core, under the drip | Before | After |
|---|---|---|
| Its share of the core (5% with no drip, and strangers are allowed 12.5%) | 51% | 22% |
| The same beside three busy loops | 26 to 27% | 15 to 16% |
| There, its median wait over its peers' (it gives way at 3) | 1.6 to 1.8 | 1.3 to 1.6 |

The elections themselves did not show again, before the fix or after, at a load of 60 to 150 on 32 cores. So it is the cause that is shown gone. Strangers' share is still felt on a starved core.

A thread of the loop's own, which [starved.md](../starved.md) suggested, was tried too. It gave 1.2 to 1.4 under the drip, but 1.6 to 2.0 with no drip at all, so it was left out.

**Tests.** `lobby.TestWhatAGuestSendsOutOfTurnWakesNobody`, `security.TestAChainIsFollowedOnlyFromTheAuthority`; `strangers.TestStrangersPassTheirAllowanceOfMemory`, `strangers.TestStrangersWhoDripCauseElections`.

**Cost.** Some twenty system calls each time that a guest has to wait in line. A reply that the kernel has no room for is tried again after 1 to 100 ms.
Nodes whose `ca.crt` differ refuse each other if one shows an intermediate that only its own file vouches for.
