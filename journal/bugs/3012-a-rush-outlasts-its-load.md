# B3012: a storm of handshakes outlasted its rush

**How it showed.** A model that tested overload showed it on release 1.2.0. After 10 s of overload, plain addresses stayed in a storm of timeouts and TLS handshakes, at a load that they had just served in milliseconds. In about two runs of three it was still going half a minute later, with a tenth to a quarter of all requests lost.

**Cause.** Once a node's clients had timed out, it had 5,000 dead connections queued in its loop, and it went on admitting new ones. A new connection got one answer, and its second request waited behind the dead until it timed out too. The ration of arrivals also counted those that logged in, so only 650 a second came back.

**Fix.** While a request has waited 100 ms to be read, handshakes get only the strangers' share of time. A login refunds its arrival. No handshake is begun for a client that has left while it was in the kernel's queue. [The journal](../a-node-returns-under-load.md#timeouts-that-cause-handshakes) has the trace and every run.

**Cost.** At a node that is overloaded, new connections come in more slowly: 130 to 370 a second at one core, where it was 550 to 900.

**Tests.** `front.TestNewcomersWaitWhileRequestsDo`, `lobby.TestHonestGuestsKeepToTheStrangersShareWhileRequestsQueue`, `lobby.TestNoTimeIsSpentOnAGuestWhoGaveUpInTheKernelsQueue`, `tcp.TestArrivalsThatLogInUseNoRation` and `tcp.TestAnIgnoredAddressIsHeardAgainOnceItsArrivalsHaveLoggedIn`.
The tester's script is `open.TestRushOutlastsItsLoad`. We worked with a copy of it that had one rush and shorter phases. The script itself then passed in its one run.
