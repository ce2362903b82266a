# B3009: spare connections failed requests

**Who found it.** A model that tested crowds of connections, on release 1.2.0.

**How it showed.** A quiet go-redis client with `MinIdleConns` and `PoolFIFO` failed nine requests in ten from its tenth second on. Valkey failed none.

**Cause.** go-redis opens such a connection without logging in, and a node closed every stranger after 10 s. The client cannot see that through TLS.

**Fix.** A connection that has shaken hands and is silent has no deadline. Its 10 s begin with its first byte. It still counts in the strangers' allowance, for 14 KiB, and is the first to be closed when that is full.
We did not make this depend on a login from its address, since a client that is idle for its first 10 s has none. The handshake runs on a goroutine of its own, so that its deep stack is freed.

**Cost.** Strangers can keep their allowance full at no effort, and each newcomer then closes one of them. The allowance itself is unchanged. Without TLS, a node with logins still closes a silent connection, which go-redis notices before it uses one.

**Tests.** `front.TestASpareConnectionHasItsTimeToLogInFromItsFirstUse`. The script, `open.TestSpareConnectionsFailRequests`, now passes.
