# B3244. A copy ran twice if it reached its node from another address

**Found by:** a model that reviewed the design, from reading alone. A model that tested resent writes showed it on real processes.

**How it showed.** A client gave a write up, and resent it to the same node from another address, as through a second load balancer. The node sent both to the leader, although any other node would have refused the copy.

**Cause.** A node's own marks included the client's host. Its warnings and tallies did not, but those never apply to the node itself.

**Fix.** Nothing includes the host any more, which also removes the two forms that each hash had.

**Cost.** A needless `UNCERTAIN` can now fall on another host of the same login at the same forwarder, as it always could at other nodes. The loops still wait for each other only for one host, so a copy from another must come after the close has been seen.

**Test.** `forward.TestACopyThatComesFromAnotherAddressIsRefused`.
