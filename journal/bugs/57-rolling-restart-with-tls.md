# B57: the manual's rolling restart restarted nothing with `https://` addresses

Found by an independent review of `8d8a9ea`.

**How it showed.** With credentials, the manual's `ssh "${1%:*}"` was given `https://HOST`, and failed. The loop went on, found the node ready, and ended well.
That restart is a step in moving from a leaked key.

**Cause.** The restart was a fragment in the prose, which no test ran, and the script ignored its status.

**Fix.** The script is whole. It takes the host from either kind of address, stops with an error at a restart that fails, and lets `curl` say what is wrong with TLS.

**Tests.** `tools.TestTheDocumentedRollingRestartWorksWithCredentials` and `tools.TestTheDocumentedRollingRestartNeverStopsAGroup` run it word for word from the manual, with a stand-in for `ssh`.

**Cost.** None.

**Review.** An independent review read the script for addresses with and without a scheme, and of IPv6. It found nothing.
