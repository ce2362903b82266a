# B712: a proxy asked only its first nodes about new logins

**How it showed.** A model that tested clients replaced all the nodes. The proxy served its old user, and admitted no other.

**Cause.** The addresses for new logins were fixed at the start.

**Fix.** They now include those that the users' clients last knew of. The proxy also keeps its first client, which follows the nodes while nobody is logged in.

**Test.** `forward.TestAProxyAdmitsANewLoginAfterItsFirstNodesHaveGone`.

**Cost.** The proxy has one more idle client.
