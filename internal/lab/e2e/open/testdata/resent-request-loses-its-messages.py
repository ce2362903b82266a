#!/usr/bin/python3
"""A transaction succeeds and its message is never published, though no node fails, no leader changes, and the subscriber has no trouble.

For a second, a publisher's proxy hears nothing from the leader of a seat. It resends the transaction with its token through another node,
and gets the first reply. But only the lost reply had the messages for channels of other slots, which the proxy was to pass on.

This breaks a promise: a message reaches a confirmed subscription "as long as no node fails and the channel's leader stays the same" (docs/publishing.md).
The control loses no packets.
"""
from lab import *

SEAT = "{t}:seat:1"
nodes = cluster(3, groups=3)
time.sleep(20)  # The hand-overs that follow a founding are then over.
seller = leader(nodes, SEAT)
channel = next(name for name in (f"sales{i}" for i in range(100)) if leader(nodes, name) is not seller)
hub = leader(nodes, channel)
publisher, subscriber = Conn(proxy(nodes)), Conn(hub.plain)
subscriber.do("SUBSCRIBE", channel)


def sell(buyer):
    reply = publisher.pipeline(["MULTI"], ["SET", SEAT, buyer], ["PUBLISH", channel, buyer], ["EXEC"])[-1]
    isinstance(reply, list) or give_up(f"the sale to {buyer} got {reply}")


sell("ann")
if not CONTROL:
    sh(f"nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; add rule ip cut in ip saddr {seller.host} drop'")
sell("bob")
sh("nft flush ruleset")
time.sleep(3)
sell("cy")

heard = list(iter(lambda: subscriber.read()[2], "cy"))
if (leader(nodes, SEAT), leader(nodes, channel)) != (seller, hub):
    give_up("a leader has changed")
finish([f"the sale to bob succeeded, but before cy the subscriber heard only {heard}"] if heard != ["ann", "bob"] else [], "every message arrived")
