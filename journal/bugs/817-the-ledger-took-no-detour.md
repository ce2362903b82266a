# B817: `tappet changes` printed nothing while one leader was out of its reach

**How it showed.** Found by a model that tested the clients. It repeated "cluster support disabled".

**Cause.** The client goes round a leader by another node's plain address, which refused `CLUSTER FEEDS`.

**Fix.** A plain address relays it. So the ledger also works when it is given a plain address or a proxy.

**Test.** `feeds.TestAPlainAddressListsFeeds`.

**Cost.** None.
