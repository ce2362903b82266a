# B829: Nothing warned before an intermediate certificate expired

A model that tested the product as a new user found this. `node.pem` had a certificate of two years, and an intermediate with 22 s left. The metric behind both alerts said 730 days.
Then no client could connect, and a restarted node exited with "certificate signed by unknown authority".

**Cause.** A node took the end of its own certificate for the end of the chain.

**Fix.** It takes the earliest end on the way to the authority, which includes the authority's own. If an intermediate has expired, the error says so.

**Test.** `security.TestAChainEndsWithItsFirstCertificateToExpire` shortens each of the three in turn.

**Cost.** None.
