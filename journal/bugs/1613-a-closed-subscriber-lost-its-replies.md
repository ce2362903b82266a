# B1613: closing a subscriber threw away the replies to its writes

**How it showed.** Found by a model that tested the proxy. ioredis 6 lets one connection both subscribe and write. It subscribed while two of three nodes were paused for 4 s, so the proxy later closed it, as the manual says.
The writes in flight had run, and ioredis sent them again: 3 to 20 items were pushed twice. Release 1.0 closes nobody there.

**Cause.** A subscriber that may have missed a message, or was too far behind, was closed at once, whatever it was owed.

**Fix** ([backlog.go](../../internal/front/backlog.go)). One that has written now loses its subscriptions at once and begins no further command, but gets its replies before it is closed.
If it was too far behind, its waiting messages are freed, and the replies among them are kept. It loses those only if it then reads nothing for 10 s, or is still the furthest behind while the pool of messages is full.

**Test.** `front.TestASubscriberThatIsClosedFirstGetsTheRepliesToItsWrites`.

**Cost.** Such a subscriber learns of the gap only once its commands in flight have been answered. If it reads nothing at all, its connection stays for 10 s longer.
