# B3668: a reply that the node's own firewall dropped was not taken for lost

**Who found it.** A model that checked a record against the promises. Release 1.2.0 has it too. All 10 of 10 resent writes ran twice.

**Cause.** TCP counts a packet that its own machine refuses as unsent. The forwarder took unsent bytes to mean that the client had no room, which is no cut.

**Fix.** It asks for the client's window too. Bytes that fit and are still unsent count as on their way. That needs Linux 5.4.

**Cost.** One more system call when a followed connection has a backlog and nothing in flight.

**Test.** `open.TestFirewallHidesALostReply`, which failed before the fix. It needs a firewall, so there is none at a lower level.
