# B1787: after a pause of the proxy, a write ran for a client that had given it up

**How it showed.** A model that tested [the rule on copies](../forwarder-patience.md) paused a proxy for 1.4 to 3.5 s. Clients closed their connections at their timeouts, and resent an `INCR`.
It ran twice if it had come on a connection that was opened during the pause, or behind `INFO` or `SCRIPT LOAD`.

**Cause.** There were three. A new connection counted as read when the loop took it over, so its first real read did not count as old.
That read also came before the poller had looked at the connection, so its end was not known. And the quick reply to a command in front of the write counted as progress, so the write seemed not to have waited.

**Fix.** A connection counts as read only once it has input. For input from a pause, the loop asks the kernel whether the client has ended. If so, the client has given up, whatever its first command is.

**Test.** `forward.TestAWriteThatWasGivenUpIsNotBegunWhateverCameBeforeIt`.

**Cost.** In the half second after a forwarder has stood still, a new client that closes its own half at once is refused as if it had given up.
